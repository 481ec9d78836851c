# Threads on two cores: who runs, and how often they wake

## The problem

An edit crosses about ten threads on its way from a socket to its verdict. On two busy cores that cost in two ways.

- **Delay.** Each thread may wait out another's time slice. With 1,000 readers, the hot group's saved p99 was over its 10 ms.
- **Throughput.** In the storm a node switched threads about 13,000 times a second. The scheduler's counters showed the apply thread running
  63% of the time and *waiting for a core* for another 30%, while the cores stood idle 16% of the time. The threads that only pass edits on
  took 77% of a core between them, at 60,000 edits a second.

## How the figures were taken

Three nodes with two pinned cores each, on a 32-core AMD EPYC virtual machine whose other cores were compiling (load average 20 to 40). Each is
one run of a shortened workload with its own seed, and one build's storm varied by a third. They guided choices; `performance-0.1.0.md` has the
figures to quote.

## Time slices

Priorities had been tried before and had not helped, because a nicer thread still finishes its slice. Since Linux 6.12 a thread can ask for the
length of its slice, and one that wakes may cut short a longer one. That needs no privilege.

| `hot-group.toml` for 12 s | Saved p50 | Saved p99 | Visible p99 |
|---|---|---|---|
| The system's slices | 2.5 ms | 9.4 | 32.3 |
| 0.2 ms for consensus and the log, 1 for those that work on edits, 2 for sending, 4 for flushing | 2.1 | 7.1 | 32.9 |

It costs the server's one `unsafe` call. An older kernel ignores the request.

## Resting

[Ticks](ticks.md) have since replaced this.

I had assumed that a busy node batches by itself. It does only at the stage where the queue stands. The relaying threads run *before* the apply
thread, so they always find one message waiting, and short slices made that worse: with them and the lobby the storm took 34 and 36 s, against 25.

So while an apply thread is busy for 30% of the time, the consensus, gate and client threads sleep between their rounds, and no message wakes
them. The consensus thread also serves the links, so sends, syncs and commands all come in larger pieces.

| Storm | Drain | Hot p50 in the storm | Hot p99 | Switches a second |
|---|---|---|---|---|
| No rests | 35.6 s | 7–14 ms | 157 | 13,000 |
| Rests of 1.5 to 3 ms after each round | 16.2 s | 20–25 | 65 | 6,000 |
| With cheaper storage; a round every 1 ms | 11.4 s | 10–13 | 32 | 10,500 |
| The same; a round every 2 ms | 10.2 s | 17–21 | 41 | 7,000 |

The machine was much busier in the first row than in the second (load 42 against 20), so the rests are not worth all of that factor of two. The last
two rows ran back to back. I chose 1.2 ms, since the limit on delay is the nearer one.

A live edit waits out nearly the whole of each rest, not half as I had reckoned: its next hop has usually just begun its own. That is why a rest
is counted from the start of the last round, and why there is none on a node that is not pressed. The first signal was "the apply thread has not
run dry for 10 ms". It missed one group at 64,000 edits a second, where that thread is busy a third of the time and the others matter more.

## More than one apply thread

With one, a node on two cores still idles 15% of the time in a storm. With two, sharing out the shards, it idled 8%, but drained no sooner
(11.2 s) and the hot p99 rose to 55 ms. The two took each other's cores and locks: 3,100 switches a second against 1,100. So there is one for every
two cores.

## Live commands first

Backlog used to go first once it had waited 150 ms. The window aims to keep it waiting 120 ms, so in a storm it often did, and live edits then
stood in the same queue. Live commands now always pass, and shards take turns at them. Only after 256 KiB of them in a row does backlog get a
quarter.

## Huge pages

The allocator asked for them. On a virtual machine whose memory is backed on first use, one fault then stalls a thread for 100 ms or more.

| One group at 64,000 edits/s, for 10 s | p99 in the first second | p99 | Peak MiB | A node's CPU |
|---|---|---|---|---|
| Huge pages | 710 ms | 382 | 781–828 | 15.3–16.0 s |
| None | 96 ms | 171 | 544–711 | 13.4–15.4 s |

I expected to pay for that in processor time, and did not. Keeping freed memory for 10 s in place of 1 took the storm to 2,031 MiB, and was dropped.

### Tried again, with other allocators

A later storm spent 11% of its CPU in the allocator, and a trial had once gained 20% from huge pages. On this virtual machine, a chain of loads through 256 MiB took 297 ns a step with small pages, and
182 with huge ones. But the first touch of a huge page mostly took 3 to 5 ms. So we also tried [touching 800 MiB at the start](experiments/storage/huge-pages.c), and never giving memory back, which is the best case.

| Three nodes of two cores, with compilers on the other cores | CPU, s | Peak MiB |
|---|---|---|
| One group at 32,000 edits a second | 40.5 | 495 |
| No memory is given back | 39.3 | 587 |
| Huge pages | 41.4 | 726 |
| Both | 41.5 | 747 |
| A storm of 590,000 edits, twice | 84.3; 73.6 | 985; 960 |
| Huge pages, touched at the start, twice | 73.4; 75.0 | 1,225; 1,249 |
| A storm of 440,000 edits, with three settings of the ticks and caches | 52.0 to 57.1 | 569 to 592 |
| With `jemalloc` | 52.5 | 532 |

None gains more than two runs of one build differ by, and huge pages cost a quarter to a half more memory. The allocator seems to be only where a cold line is first touched. We changed nothing.

## Measured, and left

| Idea | What it would save | Why not |
|---|---|---|
| Write the log into space that is already allocated ([experiment](experiments/syncs/syncs.c)) | A 4 KiB write and its sync: 36 µs of CPU and 116 µs of waiting, against 57 and 191. Direct I/O: 25 and 103. | About 1% of a node. A file system with a journal should gain more; this one has none. Files were later [reused](write-ahead-log.md#giving-up-a-segment) for another reason. |
| Keep devices' keys decompressed | Half of the 5% that decompression takes at 64,000 edits/s | We would have to write the batch equation ourselves. |

Building the signature library's AVX-512 code took checking from 20% to 15% of such a node. It is chosen at run time, and needs only
`.cargo/config.toml`.
