# One budget for work that can wait

This budget has since been replaced by [lines by class](classes.md).

## The problem

On nodes of one core the storm collapsed the host, and on separate machines it did so with four. Handshakes, first views and backlog each had a limit of their own, or none. Each limit was
right for a machine that did nothing else. Live edits then came late, clients took that for death, and their moves were more handshakes and more views (`before-front.md`).

## Designs

| Design | Finding |
|---|---|
| Fixed rates for each chore, cut when the socket threads run late | The trial's design. It ended the collapse once, and a variant collapsed again on one core. It cannot see a slow disk or a thin link between nodes. |
| Thread priorities: apply threads below the others | Tried on one core. No gain. Live edits and backlog share those threads, and a priority does not stop work from being let in. |
| A scheduler by class, in our own code | **Not built,** so the comparison that was planned is missing. It would order the work that is inside a node, and the collapse came from how much was let in. |
| **One budget that rises while live work is on time and falls while it is late, shared by weights** | Chosen: `spare.rs`. It needs no figure for the machine, and a wrong cost changes only a chore's share. |

A server cannot tell an urgent handshake from one that can wait before it has paid for it. So the client says which it is, in the ALPN list of its first packet. A server that does not know the name ignores it.

## The constants do matter

These are single runs of `one-core-day` cut to 70 or 90 s, with 60 readers, on virtual machines of eight cores where calm already took 60 to 70% of a node's core.

| Budget at first, rise a tick, least; delays allowed | Hot group saved p99 in the storm's first 20 s, ms |
|---|---|
| 0.5, 0.01, 0.25; as now | 3,887 |
| 0.5, 0.01, 0.1; halved | 1,501 |
| 0.1, 0.003, 0.1; halved | 611 |
| The same, with a handshake counted at 1.5 ms | 4,657, on a machine that was also late in calm |
| 0.1, 0.003, 0.25; as now, with a handshake at 1.5 ms | 1,369 |

None collapsed, so the constants decide the delay and not whether it holds. A storm's first second is what hurts: a handshake's real cost comes two round trips later, as edits and views. So the budget starts low.

Strict settings have a price. On three separate machines of four cores, with 500 readers:

| The least budget | Saved p99 in the storm, and after the kill | The storm drained |
|---|---|---|
| 0.15 a core, falling as soon as live work is late | 335, 267 ms | Not in 160 s |
| **0.2 a core, until it is twice as late as allowed** | 477, 436 ms | 150 s |

We chose the second, because a storm that never drains also never lets views settle. Live work on those machines is late in a third to a half of all ticks, for reasons that the budget cannot cure.

## What went wrong

- **Retractions ran up a debt.** They never wait, but were charged to backlog. A storm's 75,000 left ordinary backlog with nothing for tens of seconds. The debt is now bounded.
- **Answers that never come are never late.** With no majority the budget saw no delay, and grew. The age of the oldest undecided batch now counts.
- **Rests looked like lateness.** A busy node rests between batches to make them longer, and the budget took that for a shortage. They are subtracted.
- **Refusing paced backlog** had it uploaded again. It now waits aside, and its sender gets credit for other groups meanwhile.

## Each change, alone

`experiments/collapse/switches.patch` adds a switch for each. The workload is the 70 s one above, before the last change to the least budget. Each row ran on one machine, one run each, and the
machines differ: the whole build gave 705 to 7,090 ms. **Only a collapse, or a factor of three, means anything.** "Never" is a p99 with no end.

| Change | Saved p99 in the storm, ms: whole build | Without it | Dials: whole build, without it | With only it: saved p99, dials |
|---|---|---|---|---|
| None of them | 4,715 | never | 34,000, 295,000 | |
| The clients' back-off and retry budget | 1,042 | **never** | 24,000, 102,000 | never, 105,000 |
| The budget | 1,716 | **never** | 26,000, 92,000 | never, 243,000 |
| Busy is not dead: excuses, and a time to return | 705 | **2,869** | 27,000, 33,000 | never, 259,000 |
| Missing bodies | 1,216 | 1,263 | 24,000, 24,000 | never, 436,000 |
| Paced backlog waits | 4,727 | 5,685 | 41,000, 36,000 | never, 287,000 |
| Lead only when able to apply | 969 | 1,603 | 22,000, 27,000 | never, 435,000 |
| A small window for a late shard | 1,358 | 1,938 | 25,000, 27,000 | never, 406,000 |
| Quick suspicion of silence | 2,468 | 2,878 | 31,000, 29,000 | never, 473,000 |
| A late live chain is held | 3,101 | 1,051 | 29,000, 26,000 | never, 318,000 |
| Views are asked for in line | 2,847 | 2,013 | 30,000, 28,000 | never, 289,000 |
| Rests between batches | 7,090 | 7,176 | 43,000, 46,000 | never, 268,000 |
| Patience grows with a slow round trip | 1,768 | 2,824 | 25,000, 26,000 | never, 388,000 |
| A spare dial must connect promptly | 2,769 | 1,561 | 31,000, 30,000 | never, 251,000 |

**No change ends the collapse alone, and two are each necessary:** the clients' back-off and the budget. We had expected the budget to be enough, as it gave the most in the trial.

This workload cannot judge the rest. With 60 readers it hardly paces, and few bodies are missed. Quick suspicion shows in `lost-machines` (`silent-machines.md`), and the last two rows in `squeeze` (`full-network.md`).
The held chain, the line of views, the small window and the rests have **no measured gain** here. We kept them because each bounds a cost that grows with the crowd, which is an argument and not a measurement.

## The price in calm

Timed alternately with `before-speed`, `hot-group`'s saved p99 rose from 12 to 23 ms, and visible p99 from 33 to 37. The likely cause is that a node now rests between batches once it uses half its cores.
In two pairs of runs on a slower machine, resting only from 85% took saved p50 from 20 to 13 ms and p99 from 35 to 30, and raised visible p99 from 67 to 72. We left it, since we had not tried that under a storm. It is the first thing to try.

## Not done

Shards do not take turns on the links between nodes, and those links' queues are bounded only in bytes. The window keeps them short instead, which fails when the link itself stalls.
