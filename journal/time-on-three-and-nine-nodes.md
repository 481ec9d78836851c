# Where the time goes, on three nodes and on nine

These are the main job and the small copy of three networks, on one machine of 32 cores. The builds have frame pointers and no link-time optimisation.
[An earlier page](where-the-time-goes.md) says how the script sorts its samples, and how the limits are counted.

    bench/time_spent.py workloads/worst-day.toml --seed 950201 --out day
    trial=journal/experiments/relays-follow-leads
    bench/time_spent.py $trial/nine-small-nodes.toml --machines $trial/nine-nodes.toml --seed 950202 --out nine

In the second, three nodes share each of three cores.

## The worst day

Each column is one run, with nothing else on the machine. The later runs have seeds 950211 and 950212. **The machine was quicker by then, and this was the new code's best run,** so the pairs below give the gain.

| | The limit | Before, `4e27edfd` | After, `5134ee17` |
|---|---|---|---|
| Stolen from the nodes in calm; in the storm's first 20 s; after the kill, % | | 1; 2; 4 | 0.3; 0.1; 0 |
| **The storm drained, s** | 6 | 72 | 54 |
| *Half; 90%; the last of 8,000 returning servers* | | | |
| Had their first views, s | | 7.5; 10.1; 12.3 | 5.7; 7.1; 8.6 |
| Had every verdict, s | | 35; 61; 72 | 27; 46; 54 |
| *The hot group's live edits, ms* | | | |
| Saved: the typical; the slowest 1%; the slowest | 42 | 55; 105; 413 | 49; 81; 357 |
| Visible: the typical; the slowest 1% | 46 to 51 at p99 | 71; 155 | 61; 97 |
| **Visible at p99 in calm; in the storm; after the kill** | 46; 51; 51 | 82; 173; 141 | 77; 108; 91 |
| *Cores computing; sending; on disk; waking threads or elsewhere in the kernel; idle* | | | |
| Nodes' 12, in calm | 0.6 busy | 2.9; 0.4; 0.4; 0.7; 7.7 | 2.7; 0.4; 0.3; 0.6; 8.1 |
| In the storm's first 20 s | | 5.7; 0.7; 0.8; 1.3; 3.5 | 5.6; 0.6; 0.8; 1.2; 3.9 |
| After the kill | | 4.1; 0.4; 0.7; 0.9; 6.0 | 2.7; 0.3; 0.4; 0.6; 7.9 |
| Relays' 6, in calm | | 1.6; 3.8; 0; 0.4; 0.2 | 1.6; 3.8; 0; 0.3; 0.3 |
| In the storm's first 20 s | | 1.8; 3.3; 0; 0.4; 0.5 | 1.8; 3.4; 0; 0.5; 0.4 |
| The load tool's 13, then | | 9.5; 2.0; 0; 0.6; 0.9 | 8.9; 2.1; 0; 0.5; 1.4 |
| Threads waiting for a core then: nodes'; relays'; the tool's | | 20; 3; 16 | 15; 3; 13 |

**Why the last were last, before.** For the storm's first 11 s the nodes built first views, about 9,000 a second, and gave only 20,000 verdicts a second. They then gave about 50,000 with half of their cores idle, so backlog was waiting for its windows and pace, and not for a slow machine.
The relays and the load tool were full throughout, and the tool's timed readers were over 10 ms behind for most of the storm.

**After.** First views ended two to four seconds sooner, and backlog then came at 55,000 to 85,000 a second. The last five seconds had about 5,000 a second, which is the hot group's pace.

### In turns

These four runs took turns on that machine, with at most 1.2% stolen. Each commit had its own load tool, and only the first run was profiled. Times are in ms at p99.

| Seed | Commit | Visible: calm; storm; after the kill | Saved: storm; after the kill; the slowest | Drain, s | Nodes' CPU, s | Checks of 16 |
|---|---|---|---|---|---|---|
| 950211 | `5134ee17` | 77; 108; 91 | 93; 74; 357 | 54 | 592 | 15 |
| 950211 | `4e27edfd` | 79; 142; 107 | 111; 84; 587 | 61 | 722 | 11 |
| 950215 | `5134ee17` | 80; 132; 111 | 99; 85; 461 | 58 | 697 | 13 |
| 950215 | `4e27edfd` | 77; 153; 123 | 114; 90; 429 | 65 | 734 | 12 |

So the storm's edits were visible 14 to 24% sooner, and it drained about a tenth sooner. **That did not repeat on a slower machine, against 0.3.0 and under its load tool.** [There](../docs/performance.md#since-030) only the time after the kill and the hiding of retractions gained, and the storm drained later.
We infer that the [lower pace](storm-drain.md) costs the drain where readers lag anyway. The newer tool could not be used for both, since its client refuses a host with older rules.
The first third of the changes, at `39483a6e`, gained nothing there under its own tool. In the one pair with like steal it had 205 ms in the storm against 204, and drained in 87 s against 88.

## Nine small nodes

Each range is over a run's three copies. A second run had the machine's other 16 cores.

| | The limit | Before, `4e27edfd` | After, `5134ee17` |
|---|---|---|---|
| Stolen from the nodes; from the relays and the tool, % | | 1.5; 14 | 0.1; 0.4 |
| **The storm drained, s** | | 45 to 47 | 35 to 38 |
| *Half; 90%; the last of a copy's 1,340 returning servers* | | | |
| Had their first views, s | | 11 to 42; 41 to 44; 49 to 50 | 21 to 29; 33; 35 to 37 |
| Had every verdict, s | | 25 to 27; 38 to 39; 45 to 47 | 20 to 22; 29 to 30; 35 to 38 |
| *The hot groups' live edits, s* | | | |
| Saved: the typical; the slowest 1% | 0.042 | 4 to 8; 29 to 41 | 0.2 to 0.6; 2 to 26 |
| **Saved at p99, in calm** | 0.042 | 4.3 to 45 | 0.14 to 28 |
| *Cores computing; sending; on disk; waking threads or elsewhere in the kernel; idle* | | | |
| Nodes' 3, in calm | 0.75 busy | 2.0; 0.3; 0; 0.5; 0.1 | 2.2; 0.3; 0; 0.4; 0.1 |
| In the storm | | 2.2; 0.3; 0; 0.5; 0 | 2.3; 0.2; 0; 0.5; 0 |
| Threads waiting for a core, in calm; in the storm | | 36; 53 | 35; 56 |

The limit of 0.75 cores is 5,700 live edits a second at the floor of 132 µs.

**Why the last were last, before.** The nodes were full before the storm began. The threads for consensus and for links took half of their cores, and applying took a sixth. The second run was no better, with 1.5 to 50 s in calm.

**After.** The nodes are as full. Live edits now have a larger share of them, and reads pay for it. These are three runs of each commit, of which the last pair ran side by side with one seed. The first two of `4e27edfd` had the steal above.

| Seconds, for a run's worst copy | `4e27edfd` | `5134ee17` |
|---|---|---|
| Hot edits saved, at the median | 8.1, 12.9, 19.0 | 0.6, 0.3, 0.4 |
| At p99 in calm, where the limit is 1.5 | 45, 50, 47 | **28, 1.7,** 0.4 |
| The storm drained | 47, 46, 46 | 38, 34, 35 |
| The slowest retraction hidden | 4.0, 2.4, 5.3 | **15.6, 9.1, 14.8** |
| The slowest erasure by an unwatched server | **58, 45, 42** | **42, 47, 48** |
| Complaints of bodies over 5 s late, in all copies | 12, 12, 11 | 0, 8, 5 |

Every promise held in each, and none passed whole. **Retractions are hidden later than before,** though within 30 s.
In one run a reader still lacked a body when the run ended, after 26 s, though a cache then had it. We have not explained that. It showed in one trial of the new weights too, and in none of four runs of `4e27edfd`.

## What stands in the way

| Aim | Reached | What is in the way, and the measurement |
|---|---|---|
| The worst day's storm visible in 100 ms | 108 to 132 here, and 160 to 255 on the slower machine | The relays use 5.6 of their 6 cores, and 3.4 of those are the kernel's sends. The load tool uses 11.6 of its 13. A round of sends [takes over 30 ms](hand-offs.md#what-stands-in-the-way) when the hot backlog comes fastest. |
| Its drain in 45 s | 54 to 58 here, and 76 to 96 there | The hot group's backlog must go to 5,000 readers. That would need about 54 Gbit/s, and [readers lag above about 40](storm-drain.md). On these relays the two aims pull against each other. |
| Half of a live edit's hand-offs | None fewer | The design with six in place of nine [was 4 ms slower](hand-offs.md). A hand-off costs 0.1 ms, and the time goes to being preempted. |
| 0.4 cores for an idle node of nine | Half as much, in [a small copy](work-with-no-edit.md) | Clients want a head within 80 ms, so few probes share a round. Scaling the small copy gives about 0.6. |
| Cheaper first views | No change | [Sharing their parts](readers-behind.md#sharing-first-views-lost) made live edits and backlog later. |
| `three-networks` and `whole-network` | Not run | The small copy does not hold yet. Consensus and links take 1.4 of its 3 cores in calm, since a round costs each replica the same however few edits it holds. |

No change was timed by itself at full size. The pages above and [hot-shards](hot-shards.md) and [asking-once](asking-once.md) have what each gained in a small copy, and say where that was not separated.
