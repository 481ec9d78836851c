# Gathering live edits once

## The problem

A live edit in the hot group took about 25 ms to be saved at p99, against a limit of 10 and a floor of 1.5. The cause was our own cure for another problem.
A wake-up costs more than an edit, so on a busy node each thread [rested](threads.md#resting) between its rounds. An edit met about a dozen rests, and waited out nearly all of each.
A node counted as busy at half its cores, which 4,000 edits a second reach on two.

In an earlier trial, taking the rests away cost 45% more CPU, because the cost of live edits is for each *round* and not for each edit. At 4,000 edits a second three nodes woke 29,000 to 42,000 times a second,
and a thread that wakes on this virtual machine finds its caches cold. A load that misses took 170 to 300 ns, and one wake of the consensus thread about 100 µs.

## How the figures were taken

Three nodes had two pinned cores each, on a 32-core AMD EPYC virtual machine whose other cores and disk were busy with compilers (load average over 100). Each row is one run of five seconds, of `cost-live.toml` cut down
to one group. One build's CPU time varied by a tenth, and its p99 from 11 to 170 ms, probably with the shared disk. So **the medians and the counts of wake-ups mean something, and the p99s hardly do.** No run was made on a quiet machine.
[One patch](experiments/ticks/every-way-behind-a-switch.patch) has every row behind a switch. All rows but the first also have the two small changes [below](#less-work-for-each-sync).

| Design | Saved p50, ms | p99 | Cores, in all | Wake-ups a second |
|---|---|---|---|---|
| Rests at every hop | 12.8; 8.9 | 24; 20 | 2.69; 2.37 | 33,400; 42,000 |
| Gates send every 4 ms | 6.0 | 11 | 2.27 | 28,900 |
| **The same, and the leader waits 15% of a tick for all gates** | 6.2; 6.0 | 83; 14 | 2.21; 2.13 | 23,300; 23,700 |
| It waits 25% | 6.9 | 14 | 2.10 | 23,100 |
| Gates send every 2 ms | 5.3 | 13 | 3.20 | 43,300 |
| The same, and the leader waits 15% | 5.3 | 11 | 3.36 | 44,600 |

## What we chose

[One beat](beat.md) has since replaced the leader's wait and the lengths of the ticks.

- **Gates send on ticks of the wall clock,** so that all nodes' runs reach the leader together. Answers never wait. Clocks that disagree cost more commits and no more delay.
- **The leader holds proposals for the first 15% of a tick.** Without that, the first proposal starts a sync and the others need a second one. It took the log thread's wake-ups from 10,100 a second to 7,200.
  With ticks of 2 ms it gained nothing on this machine, presumably because 0.3 ms was too short for gates that waited for a core. Tokio's timers are exact only to a millisecond, so this needs a `timerfd`.
  Sleeping on the thread would not do, since that thread also writes its own gates' proposals to the other leaders.
- **A tick is 2 ms, or 4 ms on fewer than four cores.** The shorter one takes a third of a core more on each node. Four cores can spare that, and two cannot.
- **A gate gathers only while runs overlap.** One writer who waits for each answer would otherwise be held to 250 edits a second.

## In a storm

1,470 returning servers brought 440,000 edits, beside the hot group's 4,000 a second. Each row is one run.

| Three nodes of two cores | Hot p50, ms | Drain, s | CPU, s |
|---|---|---|---|
| Rests at every hop | 22.8 | 6.0 | 53.6 |
| **Ticks of 4 ms** | 13.8 | 6.7 | 54.1 |
| Ticks of 8 ms while pressed | 18.8 | 8.7 | 57.1 |
| Those, and rests for the consensus and client threads | 21.8 | 4.8 | 47.9 |

So rests may still be worth a tenth of a storm's CPU, for 8 ms of every live edit. We gave that up. [Backlog in long commands](long-commands.md) has since taken away most of the small messages that they merged.

| Twelve nodes of one core | Hot p50, ms | Drain, s | CPU, s |
|---|---|---|---|
| Rests at every hop | 41 | 6.9 | 57.8 |
| Ticks of 8 ms while pressed | 110 | 3.5 | 58.1 |
| Ticks of 16 ms while pressed | 26 | 5.0 | 50.8 |

There each tick costs sends to many nodes, so a pressed node of a large cluster has longer ticks: three calm ones from twelve nodes on, and up to nine from thirty. Those lengths were not themselves run.

## A shard on one core

A live edit passes through six pools of threads. We expected that doing the work on one would halve its cost. It did not.

| With ticks of 4 ms | Saved p50, ms | Cores, in all | Consensus, log and applying, as a multiple of the gate's CPU |
|---|---|---|---|
| **Threads as they are** | 6.2; 6.0 | 2.21; 2.13 | 2.8; 2.8 |
| Applying on the consensus thread | 8.3 | 2.24 | 2.8 |
| Applying and the log on the consensus thread | 6.5 | 1.73 | 2.3 |
| Those three threads and the gate, pinned to one core | 6.7 | 2.25 | 2.8 |
| Socket threads sleep until just before the tick, unless the gate has answers | 8.1 | 2.21 | 3.2 |

The gate does the same work in every row, so the last column takes out how slow the machine was at the time. Only the third row gains: a sixth of those threads, or 8% of a node. For that, a disk that hangs would stop heartbeats
and every shard's reads, and each sync would hold up the links. We kept the threads. Once there is one commit in a tick, the hops are a small part, and a tick's length decides the cost.

## Less work for each sync

- After each sync, consensus asked all 65 replicas whether they were waiting for it. It now keeps the set of those that are.
- After each job, the log searched every shard's places for the end of the oldest segment, which took 0.9% of a node with live traffic and 1.3% in a storm. The answer is now kept until an item is dropped, and the search has left the profile.

Neither was timed by itself. Two more were priced with a small program that wrote 3,500 bytes every 1.5 ms, and were not built.

| A job | CPU, µs | Median wait, µs |
|---|---|---|
| Append and sync, and then sync the mark | 235 | 560 |
| The same over blocks that were written before | 165 | 390 |
| The same with direct I/O | 150 | 365 |
| One sync | 80 | 205 |

A log that has reached its size already reuses its files, so writing zeros ahead would help only while it grows. One sync would need two copies of each small frame in the mark's file, to tell damage from a torn write. That would save about 6% of
a node's live CPU and 0.2 ms. But one write that the disk lost could then cost a saved edit, where today it takes two.

## Live commands pass backlog as it runs

Backlog now comes in commands of hundreds of edits, which take milliseconds to apply. So such a command pauses between runs, every 32 edits, and the thread applies other shards' live commands. Backlog that stands in the way of one goes too, if it is short.

| In that storm, over ten spans of 500 live commands | Median wait to be applied, ms | p90 | p99 |
|---|---|---|---|
| Without pauses | 0.16 to 0.59 | 1.1 to 3.5 | 3.1 to 8.3 |
| With them | 0.16 to 0.36 | 0.7 to 2.6 | 3.0 to 8.2 |

Each run's first span is left out, as it probably holds the loading of the history; its p90 was 48 ms without pauses and 29 with them. The median of the other p90s went from 1.4 ms to 1.0, and the tail did not move. What is left may be the shard's own backlog, caching a long command's texts, which does not pause, or waiting for a core. We did not find out which.

## One write for all leaders: no gain shown

When every node leads some shards, each syncs its own items and then the other leaders'. We had it put off its own write for 0.25 ms, and had backlog wait at the leader for the next tick's commit ([patch](experiments/ticks/one-write-for-all-leaders.patch), whose tests were never run).

| | Saved p50, ms | The log thread's wake-ups a second | CPU, s |
|---|---|---|---|
| The storm | 21.3 | 7,300 | 45.6 |
| Backlog waits for the tick | 18.8 | 7,800 | 46.7 |
| And the write is put off | 15.9 | 8,700 | 43.7 |
| Live edits in 100 groups, with backlog waiting | 11.6 | 6,900 | 16.2 |
| And the write is put off | 9.3 | 9,000 | 17.4 |

There were more syncs, not fewer. The machine's load was falling around these runs, which could explain both that and the better medians. It deserves another try on a quiet machine, where nodes keep time to 0.25 ms.
