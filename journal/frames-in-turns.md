# Shorter frames, sent in turns

## The problem

With 2,500 readers on a relay, a frame lasts 46 ms and then goes to all of them in one burst. The floor of visible p99 is 46 ms in all, so the frame is the largest part that we choose.
Crowds of 8,000 already get shorter frames and are woken in parts, round and round. We tried that from 512 readers on (`experiments/sends/short-frames-in-turns.patch`).

## Measured

These are single runs with compact frames, on 32 cores on a day when a relay's send cost three to four times its floor. The first two are the worst day's first 18 s.

| A round; a frame | Visible p50 | p99 | A relay's send threads | The readers' workers behind, p99 |
|---|---|---|---|---|
| One burst; 46 ms, as now | 145 ms | 305 ms | 2.3 cores | 72 ms |
| 40 ms; 20 ms | 128 | 289 | 2.6 | 86 |
| 25 ms; 8 ms, for the whole day, before sends were made cheaper and beside some compilers | 16 s by the 14th second | never | 2.0, and starved | 543 |

## What we learned

We expected an overloaded round to stretch by itself, so that short frames could cost nothing. It does stretch. But each *frame* also costs each reader something, on the relay and in the reader, and that
does not shrink with the round. At 125 frames a second the relays sent half of what was needed.

The middle row is within the noise of the first, so nothing was changed. On this machine the relays and the tool's readers have no cores to spend on delay. The next step is a cheaper send, or
frames whose length follows the relay's measured load, and not another constant.

[Walkers](walkers.md) took both steps.
