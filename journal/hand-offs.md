# A live edit's hand-offs: one thread, and weights

## The problem

On the worst day a hot edit is saved in 47 ms at the median in calm, and in 64 to 80 during the storm's first views. Forty of those are the round trip. We took it that the hand-offs between threads were the cost, and meant to halve them.

## The hand-offs

This is one edit, from a node that does not lead its shard to a reader behind a relay, which reads from a follower.

| | From | To | It also waits for |
|---|---|---|---|
| 1 | A thread of `clients`, which reads it | `gate` | The tick, of 4 or 8 ms |
| 2 | `gate` | `consensus`, and a link to the leader | The other gates, for up to a quarter of a tick |
| 3 | A link to the follower, and its `consensus` | `apply` | |
| 4 | `apply` | `consensus` | The other leaders and its own decisions, for up to half a tick |
| 5 | `consensus` | `wal` | Two syncs, in which that thread sleeps about seven times |
| 6 | `wal` | `consensus`, a link to the leader, and one back | |
| 7 | `consensus` | `apply`, which shows it | |
| 8 | `apply` | The pump, and a link to the relay | The frame's least length, of 7 ms |
| 9 | The relay's pump | A walker | The round, of 12 to 35 ms |

That is nine hand-offs, five links and five timers. A writer behind a relay adds one hand-off and one link. A verdict takes the first six, and then four more: to `apply`, `consensus`, `gate` and `clients`.
A revision first sends its text round by `consensus`, `journal`, `consensus`, a task and `gate`, and often waits for a second tick.

**There are still nine.** The design with six was no quicker. Only two waits for locks were removed.

## How the figures were taken

The runs are of [half the worst day](experiments/hand-offs/README.md), on nodes of two cores, with the worst day's mix of edits and 120 readers. **All ran as root,** with no link-time optimisation, and shared their disk with compilers. None is at full size.

## Where the milliseconds go

One run, before any change. Cells have the mean and p99.

| Stage | Calm | First views | Backlog |
|---|---|---|---|
| At the gate | 4.4, 8 | 4.9, 15 | 4.8, 14 |
| The same for a revision | 6.4, 13 | 10.3, 34 | 9.2, 25 |
| From there to a command | 0.5, 3 | 2.6, 14 | 1.9, 11 |
| Until that is agreed | 3.9, 7 | 10.4, 37 | 6.6, 23 |
| Of that, waiting to be applied | 0.1, 1 | 3.2, 31 | 1.6, 17 |
| Of that, the log's write | 1.6, 5 | 2.0, 7 | 1.9, 7 |
| Waiting to be shown | 0.1, 1 | 1.1, 12 | 0.7, 7 |
| From the answer to the socket | 0.3, 1 | 1.3, 16 | 0.5, 3 |

A hand-off by itself costs about 0.1 ms. In a storm every stage is several times as long, with a hand-off or without. A record of every switch showed why: `apply` ran for about 490 ms in a second over three nodes,
and stood *preempted* for 760. For `consensus` those were 600 and 605. A beat's threads work in bursts, use up their share of a core, and then wait in the middle of their work.

## Seven changes in one run

Two runs of one build differ more than most changes do. So each change was drawn anew every 100 ms of one long storm, and we fitted its effect over 250 slots. These are ms from a live edit's read to its answer, whose mean was 30.

| Change | Effect, with its standard error |
|---|---|
| `consensus` shows results itself, which removes hand-off 7 and two of a verdict's | +2.3 ± 1.6 |
| It applies live commands too, which removes 3 and 4 | +2.2 ± 1.9 more |
| Ticks of 4 ms, and not 8 | +0.1 ± 1.3 |
| A thread that waits for a lock never yields | +0.9 ± 1.3 |
| `gate` and `apply` have slices of 0.2 ms | +1.8 ± 1.3 |
| The journal of texts waits neither for other gates nor for a ride | +0.5 ± 1.3 |
| **Sockets are 3 steps nicer; reads, backlog and flushing 7** | **−11.6 ± 1.3** |

**Running to completion gained nothing, and probably lost.** The way to a command grew by 1.8 ms, beyond doubt, since the one thread used up its share sooner and every link waited with it. It would also let a cold read hold up heartbeats.
Seastar and TigerBeetle own their cores, and a node's threads share theirs with its reads. We did not go on to put the gate on that thread too.

A second run took the winner apart. Its mean was 18, and each error is 0.7.

| Change | Effect |
|---|---|
| `consensus`, `wal` and `journal` are 4 steps less nice | −2.4 |
| Reads are 5 steps nicer; backlog's gate 5; flushing 7 | −2.0; −1.5; −1.0 |
| The listener and the bulk links are 4 steps nicer; the feeds' threads; the clients' | −0.9; −0.2; 0.0 |
| Slices of 0.9 ms for consensus; of 1.1 ms for reads; reads in the batch class | −0.5; +0.9; +0.6 |

[An earlier trial](waiting-for-cores.md) had found nothing in nice values. It had one to four slots for each.

## Weights

We had the five threads of a beat ask for a nice value 5 below the process's. That takes root or `LimitNICE`.

| Left on paper | Why |
|---|---|
| Making the others nicer, which takes no leave | Beside any busy program, reads would [lose their least share](credit.md). |
| Raising the sockets' threads too | On full cores that is the same for reads as a nice value of 10, which lost there. |
| Consensus above `gate` and `apply` | On starved cores it makes more rounds with whatever it gets, while those two run short. |

Slots could flatter a change that only puts work off, so we also ran whole storms alternately, with and without that leave. Both had ticks of 4 ms in half of their slots, and the change to revisions below.

| Three seeds | Without | With |
|---|---|---|
| From read to answer during first views, median ms | 14.8; 15.3; 16.9 | 11.9; 10.9; 10.8 |
| From a command to the relay, then | 10.9; 11.2; 13.1 | 9.0; 8.5; 8.3 |
| Saved at p90, in the storm's median second | 79; 78; 99 | 67; 64; 66 |
| Visible at p90, the same | 88; 113; 103 | 84; 86; 91 |
| Visible at p99, over the storm | 156; 953; 204 | 151; 126; **235** |
| The storm drained, s | 17.9; 19.3; 21.3 | 13.9; 14.3; 14.1 |
| From the answer to the socket during first views, p99 ms | 7; 8; 11 | **22; 23; 17** |
| First views at p99, s | 4.1; 5.4; 6.1 | **5.4; 8.9; 8.5** |

The disk stalled in all three runs without it, and less in those with it. We do not know why, so the medians are the fair part, and the drain's gain may be the disk's.
The costs are in bold. Sockets and views waited longer while the cores were full, and saved p99 in the storm's first second was 134 to 153 ms, against 96 to 152.

**Then `nine-small-nodes`, whose cores are always full, nearly collapsed.** Consensus polled 700 to 1,100 times a second, and the threads that read relays' links waited for a core nearly all the time.

| One run each | The three hot groups' median time to be saved, s | Copies with bodies over 5 s late |
|---|---|---|
| With the weights | 7.2; 9.5; 19.7 | 3 |
| `4e27edfd`, with the same seed | 0.2; 1.9; 2.8 | 0 |

The second row is older code, so it is not a true control. No promise was broken, and every retraction was hidden within 3 s. So the weights must not be used by themselves.
They need the threads that read relays' live links to be raised with them. In one later run with that, the hot medians were 67 to 173 ms.
Two forms were not tried: raising only `gate` and `apply`, which cannot make work for themselves, and raising threads only while the cores have idle time.

## Locks that a wake-up turns round

A thread that is woken often takes its waker's core. If the waker holds a lock that it needs, it yields for a millisecond or two. These are ms in each second of a storm, over three nodes.

| Who waited | For whom | Before | After |
|---|---|---|---|
| The feeds' threads | A read that started a round of confirmation under its lock | 620 | Under 3 |
| `apply` | A reader that held the replica's lock while it waited for the shard's | 66 | Under 3 |
| `consensus`, `gate`, `apply` and the pump | Each other and reads, at the lock of the texts in transit | About 200 | Not changed |

## Revisions

A revision leaves with the first tick after a majority has synced its text, and a task on the feeds' threads tells the gate of that. We had the gate look at the receipts itself, and start a task only for texts that are late.
During first views a revision had stood 4.6 ms longer than other edits at the median. It then stood 3.6 to 4.5 longer, but half of those runs' ticks were short. That shows no gain, so it was not kept.

## What stands in the way

- **The hot group's backlog sets the visible p99.** In the full-size run it was 160 to 230 ms in the seconds when that backlog came fastest or in lumps, and 117 to 132 in those between. A send costs a relay about 10 µs and 0.45 µs for each KB,
  so at 7 GB a second a round takes over 30 ms, and the timed readers lag too. Draining in 45 s needs nearly that rate.
- **A beat shares its cores with reads, which need their least share when those are full.** Without the weights that costs a live edit about a third of its time in a storm, and with them sockets and views wait longer.
- **Ticks of 8 ms.** In calm, ticks of 4 ms took 3.1 ± 0.1 ms off a verdict, and 1.6 ± 0.1 off the way from a command to the relay. In a storm they gained only beside the weights, 3.2 ± 0.6 ms. Slots cannot show what they cost the drain, so we left the rule.
- **The profile is flat.** Sends between nodes are a twentieth of a calm node, and no other call is as much. Encoding a request again to learn its size is under 0.01 of a node's cores, so we left it.
