# Where the time goes

This is the main job, `worst-day`, at full size on one machine of 32 cores: three nodes of four, two relays of three, and 13 for the load tool's workers.

    RUSTFLAGS='--cfg curve25519_dalek_backend="avx512" -C force-frame-pointers=yes' cargo build --release
    bench/time_spent.py workloads/worst-day.toml --seed 782003 --out day

The script samples every core 97 times a second, and sorts each sample by its kernel calls. These builds had no link-time optimisation.

## The table

**Each column is one run, on a different virtual machine.** The second has the beat, the two gates, the shortcut for sends and the new pace, and is the best run of that code. The third is nearly the same code on an older, busier machine.
The last two also have a quicker load tool, which is [part of their gain](#how-much-is-the-tools). **The second column did not repeat:** three [alternate runs](past-runs.md#the-worst-day-with-the-beat-at-a733125f) on another machine drained in 102 to 106 s.

| | The limit | Before, `3cb252dc` | After, near `c4c52fc8` | After, `a733125f` |
|---|---|---|---|---|
| Stolen from the nodes in calm; in the storm's first 20 s, % | | 11; 1 | 5; 1 | 5; 21 |
| **The storm drained, s** | 6 | 105 | 63 | 123 |
| *Half; 90%; the last of 8,000 returning servers* | | | | |
| Had their first views, s | | 11.7; 15.1; 17.5 | 7.9; 9.9; 11.3 | 21.0; 29.0; 33.0 |
| Had every verdict, s | | 59; 96; 105 | 33; 55; 63 | 71; 117; 123 |
| *The typical; the slowest 1% of the hot group's live edits, over the whole run* | | | | |
| Saved, ms | 42 | 74; 173 | 53; 103 | 72; 259 |
| Visible to 200 timed readers, ms | 46 to 51 at p99 | 100; 275 | 66; 130 | 103; 331 |
| The load tool's own lag for the other readers, p99, ms | | 73 | 134 | 317 |
| *Cores computing; sending; on disk; waking threads or elsewhere in the kernel; idle* | | | | |
| Nodes' 12, in calm | 0.6 busy | 4.7; 0.6; 0.6; 1.0; 5.1 | 3.4; 0.5; 0.3; 0.7; 7.1 | 3.5; 0.4; 0.3; 0.7; 7.1 |
| In the storm's first 20 s | | 6.4; 0.7; 0.8; 1.0; 3.1 | 6.2; 0.6; 0.7; 1.0; 3.6 | 6.0; 0.8; 0.9; 1.5; 2.9 |
| After the kill | | 5.6; 0.5; 0.9; 0.8; 4.3 | 3.8; 0.4; 0.5; 0.6; 6.8 | 5.1; 0.5; 0.7; 0.8; 4.9 |
| Relays' 6, in the storm's first 20 s | | 1.9; 2.7; 0; 0.4; 1.0 | 1.8; 3.3; 0; 0.4; 0.5 | 1.9; 2.9; 0; 0.4; 0.8 |
| The load tool's 13, then | | 9.1; 1.9; 0; 0.9; 1.2 | 9.7; 1.7; 0; 0.5; 1.1 | 9.7; 1.5; 0; 0.9; 0.9 |
| The nodes' threads that were waiting for a core, then | | 24 | 16 | 27 |

"Sending" includes receiving. "On disk" is processor time in the file system, so a wait for the disk counts as idle. The phase after the kill lasts until second 120, and includes one node's 20 s away and, in the second column, about 35 s after the drain.

**The limits** are arithmetic on the [unit costs](../docs/performance.md#unit-costs). Saving takes the 40 ms round trip and 1.5 ms. A live edit needs 132 µs on the nodes, and one of backlog 11, so the nodes could drain the storm in under 3 s.
The relays set the limit: each of the hot group's 259,000 queued entries costs 111 µs to send to 5,000 readers. With one send to each in 40 ms, and the live edits, five cores are left for that, which makes 6 s. A real network of 65 Gbit/s would make it 32 s.

So the best run is 2.5 times the limit at p99, and ten times on the drain.

## Why the last were last

- **The drain's tail is the hot group's pace, and not a slow machine.** In the second column, the nodes saved about 50,000 edits a second until second 70. Then only that group's backlog was left, and its pace lets in 7,000 a second at most, and less when readers are late. The nodes were then over half idle.
  In the alternate runs, half of the servers had every verdict after 41 to 48 s, and 90% only after 92 to 101. The hot group's queued posts were among the last, so we think that late readers held its pace down there. We have no profile of those runs.
- **The slowest live edits are in the storm's first ten seconds, at the kill, and at the killed node's return.** Saved p99 was 99 to 149 ms in the first, 336 at the kill, and up to 154 at the return. In between it was 76 to 97.
- **First views wait for the nodes' cores.** They take turns with live edits and 8,000 handshakes.

## What stands in the way

- **The nodes' threads queue for cores while a quarter of those cores are idle.** No node used much more than three of its four. We have not found why, and that comes first: see [the guess](two-gates.md#what-the-runs-say-about-the-limits). [A later page](waiting-for-cores.md) has a likelier cause.
- **The nodes' profile is flat.** A live edit still costs about six times its floor, and one of backlog nearly five. Sockets and their tasks are the largest part.
- **The relays and the load tool are both full,** and two thirds of a relay's time in calm is the kernel's sending. Only fewer sends can lower that, and [io_uring did not](shortcut.md).
- **A slower machine doubles every figure,** as the third column shows, since nothing has slack in the storm.

[The whole network](whole-network.md#it-no-longer-collapses-and-is-still-not-carried) has another bottleneck: what connected servers ask of the nodes.

## How much is the tool's

We ran `3cb252dc`'s servers under the new tool twice. Neither run is a fair pair, so **we have not separated the two gains well.**

| Servers | Machine | Stolen in calm; in the storm, % | Visible p99, ms: calm; storm; after the kill | Drain, s | Nodes' CPU, s |
|---|---|---|---|---|---|
| `3cb252dc`, with a draft of the tool that cycled through its settings | A quick one | 2; 0 | 87; 271; 181 | 107 | 888 |
| Near `c4c52fc8` | The same | 5; 1 | 82; 143; 123 | 63 | 706 |
| `3cb252dc`, with the finished tool | A slow one | 24; 16 | 304; 867; 1,636 | 134 | 1,130 |
| `a733125f` | The same | 5; 21 | 109; 422; 268 | 123 | 897 |

The nodes' CPU fell by a fifth in both. A reviewer [thinks](load-tool.md) that most of the gain in delay is the tool's.

## Wrong guesses and slips

- We expected the beat to remove most of calm's cost. It removed under a third, and mostly by [longer ticks](beat.md).
- The first profiles had no names, since the linker had dropped the symbols. One run was lost because we fetched its results before it had ended.

## The questions

Our own machine was busy with builds, and the main job needs 32 quiet cores, so we borrowed a machine of that size four times, for about 57 core-hours in all.
The third loan lasted an hour, since one builder's run followed another's. The sixth question, and half of the fourth, were copied here only after their runs.

1. At `3cb252dc`, where do nodes, relays and the tool spend their time on the worst day, and on half of the network? Who finishes last, and why?
2. The same with the programs' symbols, which the linker had dropped. And with a timer at each stage: where do live edits wait for seconds early in the storm, and what sets the rate of draining?
3. What does each first draft gain by itself: the beat, waking a relay's polls at a pace, a gate each for live edits and backlog, and the placing of the tool's workers? Where does backlog's time go?
4. What do these gain, each by itself: the relay's shortcut for sends, beats of 8 ms, backlog that buys idle cores sooner, and one poll in each pass of a relay?
5. With the beat landed: what do the worst day, half of the network, `hot-group` and `cost-storm` now wait for?
6. Does a little backlog ride with the next beat for nothing? Do the pace's new rule, and a higher cap, drain the worst day in 60 s?
7. With all of that landed, where does the time go now? And how much of the gain is the load tool's? For that, `3cb252dc` runs under today's tool, on the same machine.

Later loans of the same machine asked these, each written before its run.

8. Why do the nodes' threads queue beside idle cores, and which way of scheduling them ends that? And when all relays of the half start cold, is every view fresh within 30 s?
9. What does each of these gain by itself on the worst day: sending revisions' texts early, and a least window for backlog? Why does the pace fall?
10. When a zone vanishes in the full storm, is the slowest live edit now under 2 s?
11. What do real-time live threads gain on the worst day, and does anything starve?
12. Does doubling the connected servers add under 10% to the nodes' CPU? Behind relays, is the slowest live edit under 2 s when a zone is killed or cut off? Is `one-core-day` outlasted with backlog's least window? What are the unit costs for sizing a host?
13. Do nine nodes behind relays still collapse when a killed zone returns?

Three of those got no answer. The run with 90,000 servers, and `one-core-day`, had not ended after about seven and five minutes, when we gave the machine back. The run for sizing a host was not made.
