# Saving through the storm and a failover

## The problem

On the worst day, saved p99 was 203 to 274 ms in the storm, the slowest edit took 1.1 s, and a newcomer's view took a second or never came. On separate machines the slowest edit took 5.6 s, just after a killed node came *back*.

## How the figures were taken

[Probes](experiments/first-seconds/probes.py) logged every live edit, batch, connection and newcomer, and [a script](experiments/first-seconds/trace.py) sorted the slow ones by cause.
A *small* run has the whole storm and all writers, 120 readers, 20 s of traffic and its data in memory, on 20 or 21 cores of a busy machine. Each small figure is one run.
A *full* run is [the worst day cut to 42 s](experiments/first-seconds/day.toml) with all its readers, on a quiet 32-core machine without AVX-512. Its storm's p99 covers only the first ten seconds, which are the worst.
Two small runs on the shared disk were spoilt by syncs of up to a second.

## Newcomers: it was the load tool

In a small run in which newcomers took up to 2.6 s, the relay answered each view that we looked at within 75 ms. Up to 2.2 s went on connecting. A newcomer shared its thread with timed readers, which ran up to 0.7 s behind, and
joining takes about eight turns on that thread. A newcomer leaves after 5 s, so "never" meant longer than that. Newcomers now have a worker of their own. In six full runs their p99 was 449 to 721 ms.
**That gain is the tool's,** but for the 40 ms of [the early greeting](early-greeting.md).

We first guessed that the newest 50 posts move on too quickly for a view to settle, or that the relay asked a node that was catching up. The first cost one newcomer 360 ms. We never saw the second.

## Where a live edit waited in the storm

Medians and p99 in ms, beyond the round trip, in one small run on disk before any change:

| | Calm | The storm's third second | Its seventh |
|---|---|---|---|
| At the gate | 1 / 3 | 2 / 10 | 2 / 9 |
| Through the replicas | 4 / 16 | 42 / 86 | 17 / 36 |
| Of that, waiting to be applied | 0 / 2 | 26 / 81 | 5 / 20 |
| A turn on the sockets' threads | 0 / 1 | 0 / 20 | 0 / 17 |

A command that took 8 ms to apply had run for 2. So the wait is for cores, at each of about ten threads, and the cure is less work at that moment.

| Change | Saved p99, ms | Backlog a second |
|---|---|---|
| Small, before any change, from the storm's fifth second; on disk | 96 to 182 | 65,000 to 92,000 |
| Small: a dearer backlog (20 to 400 µs), 128 edits at once to a live shard, a smaller pool of credit, and views that rest from 15 ms | 67 to 74 | 50,000 to 62,000 |
| Full: the same | 227, 200, 179 | |
| Full: **queued retractions paced,** and a price of 5 to 200 µs that doubles at 1.5 ms | 164, 145, 149 | |

The parts of each row were not timed apart. We kept the last, but not the smaller pool, and the 128 edits only for a shard whose live edits come all the time. Its price starts as low as before, so a storm that harms nobody is not slowed.

**Pacing retractions has a cost.** The storm brings 75,000, nearly each with its own signature and attestation. They now take about six seconds where they took three. They were hours old, they still go before all
other backlog, and a live retraction never waits. In one run a live edit waited 3.2 s behind its member's own queued one. So a connection whose live edit is told to wait now has its queued retractions moved to the live queue.

**A wave.** In its first two seconds the nodes gave turns to 40,000 edits a second, and each turn makes a client seal 2,048 edits while others are still connecting. Backlog and views now wait for the wave to end.
These are small runs of all the changes together, on 22 cores with 54 readers and with a quicker cipher. The load tool had more room than in the runs above.

| ms | Saved p99 in the storm's first two seconds | Over its first ten | Slowest edit | Slowest newcomer |
|---|---|---|---|---|
| Without the rule for a wave | 108, 127 | 89 | 552 | 332 |
| **With it** | 84, 72 | 82 | 498 | 535 |
| Also a least price of 20 µs, and a client that suspects its server 60 ms sooner | 89, 92 | 83 | 478 | 426 |

The last row lets in two fifths less backlog and gains next to nothing, so we did not keep it. A relay's views rest during a wave too, which probably explains the newcomers.

**The price has a cost too.** On nodes of two cores, `storm.toml` drained in 39 to 45 s after these changes, and in 34 to 38 before. Its hot group's saved p99 went from between 63 and 157 ms to between 59 and 83.
Those are three runs each on a quiet machine, but not in turn, and other small changes came between them.

### Priorities

Small runs, from the storm's fifth second to its ninth. [A script](experiments/first-seconds/nice.py) set the threads' priorities.

| Nice values | Through the replicas, median | A turn on the sockets' threads, p99 | Backlog a second | Views a second |
|---|---|---|---|---|
| As they are: reads 10, flushing 5 | 6 to 8 ms | 5 to 11 ms | 85,000 to 103,000 | 4,800 to 7,900 |
| Applying and gates 3, sockets 5, reads 19, flushing 15 | 5 to 6 | 9 to 34 | 95,000 to 120,000 | 3,100 to 5,800 |
| Reads and flushing in the system's idle class | 4 to 6 | 6 to 15 | 110,000 to 140,000 | 1,300 to 2,600 |

Backlog takes whatever is gained, and in the idle class views starve. We changed none.

## The kill

**A killed node's sockets do not close at once.** The system first frees its 2 GB of memory, which took 270 to 490 ms. So the election comes from silence, after 250 ms, and takes 15 more. We had planned to
hurry an election on a closed link, which the code already did.

| Cause of the slowest edits | Change |
|---|---|
| 4,000 clients dialled within 20 ms, though only 1,500 had anyone waiting | The others dial at some time within a second, or as soon as a member writes. |
| A large server signed and sent a pass for every member before its first edit, which took up to 240 ms | Live edits pass those offers, which are signed as they leave. |
| Awaited handshakes ran at the views' priority, and waited for a core seven times as long as they ran | They run at the sockets' priority. |
| Three round trips to connect | [Two](early-greeting.md) |

Together these took the kill's slowest edit from 838, 840 and 1,047 ms to 617, 717 and 806 in small runs, whose other settings differed. Full runs had 671 to 828, and 1,147 once on a busy host.
The floor of this design is about 390 ms: a ping after 125 ms, 145 ms of silence, 80 to connect and 45 to save. Less needs a second connection that stands ready.

**Two live edits took 37 and 40 s** in one full run, and ended with the hot group's backlog. A returning server counted as offline from the moment that its first dial failed until its second reached a node, and an edit
that was written in that gap joined the backlog. It is now offline only once every server has failed. We read that cause from the code and wrote a test of it, but did not trace those two edits.

## The return

Each lagging shard was sent at least a megabyte at a time, and all that the leader had kept in memory for it came in one burst. That was 275 MB in one second. On separate machines it overflowed the link's queue of 32 MB, which
refused 34 parcels. We infer that some were answers to proposals, which are given up after 5 s. Lagging shards now share 4 MB, and nothing is kept in memory for a follower that is more than two loads behind.
That was not run again on separate machines. On one machine, p99 in the second of the return is 113 to 156 ms.

## A second storm

We added 4,000 more servers to `storm.toml`, which return ten seconds after the first 8,000. In one run, on nodes of two cores with their data in memory, the first storm drained in 51 s and the second in 41.
The hot group's saved p99 was 45 ms, its slowest edit took 101 ms, and every promise held.

## Silent machines

`lost-machines` was cut to 54 s and 120 readers, with all its writers and all four faults, on nodes of three cores. One run met all seven limits, before the rule for a wave was added. Its slowest edit took 587 ms, and visible p90 under the crawling leader was 56.

## Short hardware

Before these changes, `one-core-day` was outlasted on 10 cores, with relays of one core: every edit had its verdict, the drain took 247 s, and the slowest retraction 15 s. It met 1 of its 15 limits, and the load tool lagged throughout.
[`squeeze`](full-network.md) is not outlasted.

## Next

- The storm's views take about a quarter of the nodes' time while they last. Each reads its 50 bodies one by one, and encodes its pages anew.
- A relay's views should not rest with a wave's.
- The load tool runs a server's whole turn at once, which may seal 2,048 edits. With six cores for the tool, that added up to 500 ms to others' live edits in the storm's first seconds, we think.
- A live edit that must follow a backlog of over 2,048 edits still waits with it.

## What a review found

By reading only: a wave is counted from handshakes, which anyone can make. A stranger who makes 100 a second for each core holds a busy node's backlog to its least share, and has it rest after every view.
