# Runs of the overloads after this round's fixes

Every run is listed. All were on a machine of 32 cores that others were using.

## At `29d9201d`

The seeds of the first five rows were not recorded here.

| Workload | Seed | Cores | Result |
|---|---|---|---|
| `storm-never-ends` | Three runs | 10 | Every promise held, but it drained in **161, 155 and 134 s** against a limit of 128. An unwatched server erased a retracted post only after **57 s**. |
| `one-core-day` | One run | | **Not outlasted.** About 5,000 verdicts a second with the nodes' cores full, and 917,806 submissions left without one. |
| `squeeze` | Two runs | | Outlasted both times |
| `worst-day` | Three runs | | Outlasted each time |
| `lost-machines` | | | Not run |
| `storm-never-ends` | 70101 | 10 | **Failed.** It drained in 127.4 s, and 116 bodies came over 5 s late. The slowest erasure took 33.3 s. Clients moved 9,709 times. |
| `one-core-day` | 70102 | 10 | **Not outlasted.** Every edit got its verdict, the last 278 s after its return, but 287 retractions were hidden late, the slowest after 127 s, and 200 readers jumped. |

Ten cores leave the load tool only three in `one-core-day`. Its timed readers lagged from the first second, before the storm, while the relays used under a quarter of their cores.
So the late retractions of that run may be the tool's. That has not been shown. The nodes were profiled for 48 s of it.

## With [views spread over the nodes](bugs/refused-views-move-the-crowd.md)

This is `765d79fa` with that fix, on ten cores.

| Workload | Seed | Result | Drained, s | Slowest erasure, s | Also on those cores |
|---|---|---|---|---|---|
| `storm-never-ends` | 70101 | Passed | 79.4 | 20.6 | CI and a build |

## At `05348bcc`, on a quiet machine

These are single runs of a release build, with all 32 cores.

| Workload | Seed | Stolen, s | Checks met | Drained, s | Slowest hiding, s | Edits without a verdict |
|---|---|---|---|---|---|---|
| `half-on-two-cores` | 784001 | 1 | 12 of 18 | 54 | 0.13 | 0 |
| `half-on-two-cores` | 784005 | 0 | 13 of 18 | 52 | 0.09 | 0 |
| `storm-never-ends` | 784002 | 1 | 5 of 5 | 45 | 0.45 | 0 |
| `squeeze` | 784003 | 137 | 7 of 8 | 75 | 15 | 0 |
| `lost-machines` | 784004 | 631 | 7 of 7 | | 1.8 | 0 |
| `one-core-day` | 784006 | 2,599 | **2 of 15** | **Never** | **212** | **1,723,042** |

`one-core-day` collapsed, and 331 retractions were hidden late. Its nodes lost at most 7% to the machine's host, so the rest of that steal fell on the relays and the load tool.

## With feeds and clients on threads of their own

This is `8b39e7e3` with [the clients' own line](bugs/retractions-stand-in-line-with-a-storm.md), shortly before that landed. These are single runs on 32 cores, whose host stole 2 to 10% from the nodes.

| Workload | Seed | Stolen, s | Checks met | Hot group visible in the storm, ms at p99 | Drained, s | Slowest hiding; erasure, s |
|---|---|---|---|---|---|---|
| `half-on-two-cores` | 784031 | 236 | 12 of 18 | 254 | 58 | 0.18; 15 |
| `half-on-two-cores` | 784034 | 202 | 10 of 18 | 260 | 64 | 0.19; 14 |
| `worst-day` | 784032 | 196 | 11 of 16 | 238 | 97 | 0.31 |
| `lost-zones` | 784033 | 128 | 4 of 5 | 1,556 | 50 | 0.49; 21 |

Every edit got its verdict, and every promise held. In `lost-zones` the slowest live edit took 1.5 s in the hot group and 5.1 s elsewhere. With all 32 cores its erasures ended in time, so the late ones on 24 cores were probably the load tool's.

## At 0.3.0

[The manual](../docs/performance.md) has three runs each of `worst-day` and `half-on-two-cores`, and one of `one-core-day`. That one had the seed of the collapse above, and kept every promise. It lost 90 s to steal where the collapse lost 2,599, so part of the gain may be the machine's.
A cut copy of the old code also stalled with nothing stolen, and hid retractions after 26 s. `storm-never-ends`, `squeeze` and `lost-machines` were not run again.
