# Where a storm's processor time goes, and what did not halve it

## The problem

`storm.toml` drains in about 36 s, against 17 to 24 for etcd and NATS. Changes that halved small storms had gained nothing at full size. We set out to halve the cost of an edit, measuring only full-size storms.
**We did not.** This page says where the time is and what each attempt was worth.

## How the figures were taken

[The workload](experiments/cost/storm.toml) is the whole storm on three nodes of two cores, with seed 2802. Only the calm is shorter: the servers return after 8 s, and live edits end at 40 s. So its CPU times are below `storm.toml`'s.

- On the **busy machine**, a 32-core EPYC whose other cores compiled, one build drained in 43 s and in 51. So we gave each *node* of one run its own setting, with [a wrapper](experiments/cost/mix). Every replica applies the same
  commands at the same time, and three equal nodes spent 22.9, 22.8 and 22.9 s applying, and in another run 23.7, 22.9 and 23.1. That does not work for the socket threads, whose loads differ.
- On the **quiet machine** three storms ran side by side, on ten cores each and one disk, three times over. Every promise held in every run.

## Where the time goes

At 57cfebad the nodes spent 229 s on 2.68 million edits, in 412,000 runs and 70,000 commands. The shares are from 5,361 samples of one node, with [call graphs](experiments/cost/tree.py).

| Stage | Share | µs for each edit, over three nodes | Floor |
|---|---|---|---|
| The rules, and changing pages | 19% | 16 | 3.5, with the next three rows |
| Caching texts | 5% | 4.5 | |
| Opening runs, answering, and the rest of applying | 8% | 7 | |
| Flushing and merging | 9% | 7.5 | |
| Clients' sockets and the feed | 20% | 17 | 0.9 |
| The gate, of which signatures are a half | 15% | 13 | 0.7 |
| Raft and the links | 16% | 14 | 0.4, with the log |
| The write-ahead log | 7% | 6 | |

The allocator is 13%, spread over all rows, and no caller has more than 0.6 of those points. Page faults are 1%.

**Nearly half of the runs are not the storm's.** The live event costs about 1.8 cores by itself, and goes on for as long as the drain does. In `cost-live.toml` the kernel has 43% of the samples, and half of those are in
switching and waking threads. By thread, sockets take 30%, consensus 21, the gate 19, applying 14 and the log 14.

## Memory and allocators

Each row compares nodes within one run on the busy machine.

| | Applying, s | The plain node's | Peak MiB | The plain node's |
|---|---|---|---|---|
| [Huge pages](experiments/cost/huge-pages.c) | 19.0; 18.5 | 20.1 | 1,743; 1,727 | 1,395 |
| [A stack of the last 15 freed blocks](experiments/cost/allocator-and-switches.patch) of each size, before `mimalloc` | 21.4 | 22.3 | 1,547 | 1,376 |
| `jemalloc`, with its profiler on | 24.1 | 22.3 | **1,135** | 1,376 |

I had expected the stack to remove most of the allocator's 13%, since `mimalloc` does not hand out the block that was freed last. The gate, consensus and flushing did not move at all.

`jemalloc`'s profile found only 808 MiB alive at the peak. So about 570 MiB of a node's 1,400 is not live data, and with `jemalloc` about 330. That is the best lead on memory. It was not timed without the profiler.

| Alive at the peak | MiB |
|---|---|
| Pages: timelines and other rows, marks, and members read back | 129, 79, 63 |
| The WebSocket library's read buffers, for about 2,700 connections | 101 |
| Verdicts | 78 |
| The index of texts | 59 |
| Devices' authors, for reading the log | 41 |

## Ticks, threads and the price of backlog

These are from the quiet machine. Every row has the [small changes that we kept](#what-we-kept).

| | CPU, s | Drain, s | Hot p50, ms | Hot p99 |
|---|---|---|---|---|
| As it was | 233, 214, 219 | 37.8, 34.5, 36.9 | 15 to 17 | 157, 63, 89 |
| [The encoder that writes in place](long-commands.md#an-encoder-that-gained-nothing) | 227, 211, 211 | 37.1, 34.5, 36.1 | 15 | 90, 96, 67 |
| That, one socket thread, and [texts that wait for their proposal's send](experiments/cost/cork.patch) | 226, 213, 209 | 37.3, 35.7, 35.3 | 16 to 17 | 253, 150, 216 |
| Those, and ticks of 12 ms while pressed | 202, 207, 203 | 33.6, 33.6, 34.8 | 23 to 25 | 188, 296, 299 |
| The fourth row with half the cache of state | 207, 210, 221 | 35.4, 35.4, 37.7 | 21 to 24 | 144, 220, 247 |
| The fourth row with backlog free of its price, and two apply threads | 189, 190, 200 | **26.7, 24.9, 28.6** | 30 to 39 | 555, 225, 283 |

The encoder gains 2 to 4%, which the earlier single runs could not see. That does not pay for 370 lines of our own under everything that is signed. Half the cache saved 110 to 190 MiB, and made applying a quarter dearer.

The last row looked like the answer, so we took it apart. By then [the storm's first seconds](first-seconds.md) had made backlog's price steeper, and had given a hot shard less room.
These rows also let [queued retractions gather](experiments/cost/retractions-gather.patch) in a pile that is held back.

| | CPU, s | Drain, s | Hot p50, ms | Hot p99 |
|---|---|---|---|---|
| Ticks of 4 ms | 258, 239, 237 | 45.0, 39.1, 38.6 | 15 to 17 | 83, 59, 65 |
| Two apply threads | 256, 233, 231 | 44.5, 39.5, 38.2 | 18 to 19 | 122, 74, 72 |
| Two, and ticks of 8 ms while pressed | 248, 226, 230 | 43.3, 38.8, 38.4 | 22 to 23 | 139, 76, 89 |
| One, and [ticks of 12 ms](experiments/cost/long-ticks-when-pressed.patch), with 24 ms of lateness free | 221, 223, 225 | 36.0, 36.1, 38.0 | 24 to 26 | 82, 85, 82 |
| The same with two | 220, 224, 225 | 36.3, 37.4, 38.4 | 26 to 29 | 79, 96, 93 |
| With two, and 36 ms free | 225, 217, 220 | 35.4, 34.0, 35.0 | 29 to 34 | 125, 125, 110 |

Long ticks buy 6% of the CPU for 10 ms of every live edit, whose limit of 50 is missed already. We left them out. A second apply thread gains nothing, though the one thread ran for 53% of the storm and waited for a core for 38%.

So by elimination **the price of backlog seems to be worth about 7 s of the drain,** which is more than any saving of work that we found. It was not switched off alone, and the two tables are of different commits. Forgiving more lateness did not win that time back, and we do not know why.

Of 45,000 commands of backlog, 26,000 held a retraction, 5,000 to 7,000 a short backlog, and only 3,300 had neither and 250 edits or more. I blamed piles that stay ripe while their long backlog is held back, so that each retraction leaves alone.
With that mended there were 49,000 commands. The hot shard's smaller room came at the same time and may hide a gain, but none was shown, so the change is out.

## Ticks on four cores

One group at 4,000 edits a second for 12 s, on three nodes of four cores of the busy machine.

| Tick | The nodes' CPU, s | Commands | Saved p50, ms | p99 |
|---|---|---|---|---|
| 2 ms, one run | 38.4 | 26,400 | 4.0 | 10.0 |
| 4 ms, four runs | 29.0, 24.9, 28.5, 27.8 | 16,700 | 5.3 to 5.8 | 22.7, 19.4, 10.2, 11.3 |

The short tick costs 0.3 of a core on each node, and saves 1.6 ms. It stays, since that core is idle in calm. Ticks of 3 ms were not run. Nor can short ticks explain why `hot-group.toml` grew dearer: its nodes have two cores, and so ticks of 4 ms.

## The ceiling of one group

Twelve seconds of `hot-ceiling.toml` still fail, with ticks of 4 ms and of 12. The median edit took 1.0 and 0.7 s, and some had no verdict at the end. The nodes spent about 120 µs on each edit, where six cores allow 94.
Sockets and applying took a third each. The tool had six cores and lagged throughout, so only the CPU times mean much.

## What we kept

| Change | What the old way had in the profile |
|---|---|
| A run is opened as a slice of its command or its submission, and not copied first. | Under 1% |
| A run's outline is read by the direct decoder. | 0.5% |
| The signatures on conditions share the gate's batch. | 0.9% |
| A run's texts travel as one parcel, which names their group and owner once. | About 1% |

They remove repeated work and add no mechanism. They were not timed against their absence, and are together smaller than the spread of the runs above.

## Next

1. Switch the price off alone, and find what it holds back while live edits are on time.
2. Owners asked about up to 224,000 texts. [That is mended](shared-rounds.md).
3. Time `jemalloc` without its profiler, and let a connection's read buffer shrink.
4. Make one command of a tick's proposals for a shard, at its leader. Each gate makes its own today.
