# Backlog on a host that is late anyway, and what sets a storm's tail

## The problem

On [the whole network](whole-network.md), 192,853 queued edits had no verdict at the end, and the worst day drained in over 100 s. We guessed that backlog was starved for lateness that it did not cause, and that a floor would cure both.
**We tried two floors, and both lost.** Every figure is one run unless it says otherwise.

## A floor for the window: taken out again

Backlog's least share was 54,000 edits a second, and the whole network saved 2,000 to 15,000. Any lateness over 120 ms shrinks backlog's window, down to 32 edits, and a hot shard takes only 128 edits from a node in each round trip.
So we [let only a full link close the window](experiments/least-window/README.md), and let both limits grow 4.5 times as a storm lasts.

| Run | Stolen from the nodes | Backlog, edits a second | The hot group's live edits, p50 |
|---|---|---|---|
| The whole network before, `a733125f` | 2 to 11% | 2,000 to 15,000 | 0.1 to 0.8 s |
| `worst-day` with the floor | About 60%, for a minute | 10,000 to 25,000 | 1 to 5 s |
| The whole network with it, `419670cc` | 8 to 18% | About 10,000 to 20,000 | 4 s at second 30, and 50 to 75 s later |
| The whole network without it again | 12 to 27% | 3,000 to 15,000, and 135,011 were left | 0.2 s over the run |

The floor was not the only cause. In the third row live edits fell behind before it had grown, and relays' feeds were in a loop of their own, which the fourth row no longer has. But it kept backlog flowing while they starved, and showed no gain.
A node judges lateness only by its own live edits, and behind relays one node has nearly all of the hot group's. **A floor is safe only once every node hears of that queue.**

These stay. None was timed by itself.

| Change | Why |
|---|---|
| A live run's wait of over 50 ms at its gate counts as lateness. Backlog's grown share is taken back while live edits are 0.5 to 0.9 s late. | The scheduler timed them only from the gate on. |
| The live window may grow while most of the delay is not the wait to be applied. | Any wait of 8 ms held it at 1,024 edits, which passes under 4,000 a second once the replicas take 256 ms. This is arithmetic, and **no full-size run has had the change.** The counts `live_answers.*` will show what limits the window. |
| A pile with a paced group ripens like any other, and the pace lets out 12 ms of edits at a time. | One reader of one channel makes a group paced, and such piles ripened in 50 ms. One node made 414 commands in a second, for 2,899 edits. |
| [A batch that is out of turn waits](bugs/batches-out-of-turn-were-resent.md). | The third row proposed 15 million edits in vain. |

## A floor for the pace: the readers really are full

We [held the hot group's pace at 85%](experiments/real-time/README.md) for one run of `worst-day`, and counted how late one relay's readers said that they were.

| Second | 19 | 25 | 28 | 31 | 52 | 100 |
|---|---|---|---|---|---|---|
| Probes over 75 ms late, % | 0 | 33 | 86 | 89 | 94 | 89 |
| Over 1 s late, % | 0 | 0 | 36 | 71 | 81 | 70 |

They never recovered, 4,637 had to jump, visible p99 was 7.5 s, and the storm still took 74 s. The load tool's workers had 12.6 of their 13 cores busy. They took in 36 Gbit/s at most in the seconds that we read, and that pace needs over 50.
So on such a machine **the tail is what the tool can receive,** and the pace is right to give way. In an earlier profile its 400 timed readers took 4.1 cores, nearly all in `hearth-client`. That profile is flat, but for 0.9 cores of SHA-256.

**The whole network cannot drain in 60 s as it stands.** Its readers take one channel each, and such a group's backlog is held to 3,500 entries a second [for the sake of phones](resting.md#phones). The hot group then needs 74 s.
A reader would have to say that its line is thin, or its relay find that out, before the others could be given more.

## Revisions no longer wait a tick for their texts

A revision is proposed only once a majority has synced its text. The text left on one tick, and the run on the next, or on the one after. Revisions are 6% of the hot group, so they set its p99.
A live revision now wakes its gate, at most twice in a tick. The gate checks all that waits and sends the texts, and the runs still leave together on the tick.

These are three alternate pairs of [900 posts and 100 revisions a second](experiments/least-window/README.md), with ticks held at 8 ms, and everything on four cores of a busy machine.

| | Before | After |
|---|---|---|
| A post is saved, p50 in ms | 53.1; 51.6; 52.2 | 53.6; 50.8; 50.9 |
| **A revision is saved, p50** | 61.2; 59.4; 59.9 | 56.7; 52.8; 53.0 |
| The same at p90 | 66.9; 63.9; 65.0 | 62.8; 58.4; 59.0 |
| The nodes' CPU, s | 19.0; 18.4; 19.4 | 19.6; 17.7; 18.6 |
| One node's syncs of its journal | 2,165; 2,031; 2,099 | 2,948; 2,847; 2,895 |

It costs over a third more syncs of the journal. No full-size run with it had a quiet enough host to show what the p99 gained.

| Left on paper | Why |
|---|---|
| One extra round, in the middle of each tick | Half of the revisions would miss it, and those would still be the slowest 1%. |
| A replica acknowledges a command only once its journal has the texts | It would end the wait altogether. But it ties the log to the disk of texts, whose hanging must not stop it. |

## A returning node's first reads

In the second of the killed node's return, saved p90 was 108 ms in two runs, and in the one that we looked at the other nodes wrote their logs a tenth less often. A leader reads a lagging follower's items in the same job as its own write.
Those reads share 4 MiB, by the number of followers that lagged at the last heartbeat. At a return that number is 0, so each shard read 4 MiB, and eight shared a job.
Now all shards are taken to lag until they are counted, and a job with a write takes no further read after 1 MiB. **We found this by reading, and have not timed the cure.**

## What is left

- For ten seconds after that, the other nodes each spend 0.5 to 0.9 cores on reads, and saved p99 is 100 to 150 ms. The profile points at the returned node's questions about texts, in `bodies/{needless,stalled}.rs`.
- The least shares of reads add up to 35% of the cores that a node is meant to have. On the whole network a node really got about two of its four, and reads took 0.5 to 0.8 of those while live edits were late.
- In the run with 60% stolen, over 1% of live edits took 30 to 60 s, and ended in the order of the backlog's turns. That began as clients changed their connections. We did not find how they came to wait for backlog.
- Relays still get no credit from the scheduler, and sockets are not charged. `one-core-day` and `storm-never-ends` were not run with these changes.
