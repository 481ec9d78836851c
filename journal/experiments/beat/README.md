# Backlog that rides with the next beat

`backlog-rides.patch` keeps up to 16 KiB of backlog's texts and proposals back for the live gate's next packet, and sends whatever is left at a quarter of the tick.
It passed the server's tests. It showed no clear gain in one pair of runs, and so was taken out again. [The journal](../../beat.md#backlog-that-rides-no-gain-shown) has the figures.
