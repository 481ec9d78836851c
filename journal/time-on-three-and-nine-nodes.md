# Where the time goes, on three nodes and on nine

These are the main job and the small copy of three networks, on one machine of 32 cores. The builds have frame pointers and no link-time optimisation.
[An earlier page](where-the-time-goes.md) says how the script sorts its samples, and how the limits are counted.

    bench/time_spent.py workloads/worst-day.toml --seed 950201 --out day
    trial=journal/experiments/relays-follow-leads
    bench/time_spent.py $trial/nine-small-nodes.toml --machines $trial/nine-nodes.toml --seed 950202 --out nine

In the second, three nodes share each of three cores.

## The worst day

Each column is one run, with nothing else on the machine.

| | The limit | Before, `4e27edfd` |
|---|---|---|
| Stolen from the nodes in calm; in the storm's first 20 s; after the kill, % | | 1; 2; 4 |
| **The storm drained, s** | 6 | 72 |
| *Half; 90%; the last of 8,000 returning servers* | | |
| Had their first views, s | | 7.5; 10.1; 12.3 |
| Had every verdict, s | | 35; 61; 72 |
| *The hot group's live edits, ms* | | |
| Saved: the typical; the slowest 1%; the slowest | 42 | 55; 105; 413 |
| Visible: the typical; the slowest 1% | 46 to 51 at p99 | 71; 155 |
| **Visible at p99 in calm; in the storm; after the kill** | 46; 51; 51 | 82; 173; 141 |
| *Cores computing; sending; on disk; waking threads or elsewhere in the kernel; idle* | | |
| Nodes' 12, in calm | 0.6 busy | 2.9; 0.4; 0.4; 0.7; 7.7 |
| In the storm's first 20 s | | 5.7; 0.7; 0.8; 1.3; 3.5 |
| After the kill | | 4.1; 0.4; 0.7; 0.9; 6.0 |
| Relays' 6, in calm | | 1.6; 3.8; 0; 0.4; 0.2 |
| In the storm's first 20 s | | 1.8; 3.3; 0; 0.4; 0.5 |
| The load tool's 13, then | | 9.5; 2.0; 0; 0.6; 0.9 |
| Threads waiting for a core then: nodes'; relays'; the tool's | | 20; 3; 16 |

**Why the last were last, before.** For the storm's first 11 s the nodes built first views, about 9,000 a second, and gave only 20,000 verdicts a second. They then gave about 50,000 with half of their cores idle, so backlog was waiting for its windows and pace, and not for a slow machine.
The relays and the load tool were full throughout, and the tool's timed readers were over 10 ms behind for most of the storm.

## Nine small nodes

Each range is over a run's three copies. A second run had the machine's other 16 cores.

| | The limit | Before, `4e27edfd` |
|---|---|---|
| Stolen from the nodes; from the relays and the tool, % | | 1.5; 14 |
| **The storm drained, s** | | 45 to 47 |
| *Half; 90%; the last of a copy's 1,340 returning servers* | | |
| Had their first views, s | | 11 to 42; 41 to 44; 49 to 50 |
| Had every verdict, s | | 25 to 27; 38 to 39; 45 to 47 |
| *The hot groups' live edits, s* | | |
| Saved: the typical; the slowest 1% | 0.042 | 4 to 8; 29 to 41 |
| **Saved at p99, in calm** | 0.042 | 4.3 to 45 |
| *Cores computing; sending; on disk; waking threads or elsewhere in the kernel; idle* | | |
| Nodes' 3, in calm | 0.75 busy | 2.0; 0.3; 0; 0.5; 0.1 |
| In the storm | | 2.2; 0.3; 0; 0.5; 0 |
| Threads waiting for a core, in calm; in the storm | | 36; 53 |

The limit of 0.75 cores is 5,700 live edits a second at the floor of 132 µs.

**Why the last were last, before.** The nodes were full before the storm began. The threads for consensus and for links took half of their cores, and applying took a sixth. The second run was no better, with 1.5 to 50 s in calm.
