# A relay on a thin line

`thin_relay.py PROGRAM LABEL` starts `hearth dev` and a relay, narrows the relay's line to 2,300 bytes a second, and saves a file of one part through it. It prints the exit code and the seconds taken, and leaves its logs in a temporary folder.
The links take turns, packet by packet. With `UNFAIR=1`, a long message starves the others. [The bug's page](../../bugs/part-begins-anew-at-a-relay.md) has the results.
