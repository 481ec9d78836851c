# A storm's wasted work: rounds, turns and lost words

## The problem

While a storm's first views last, a node holds a live edit for 20 ms on average. It is 13 ms with only backlog, and 7 in calm. `storm.toml` had also become slower and larger than in 981eb36. [Profiles](storm-cost.md) are flat,
so this time we read the counts of each second, looking for work that need not be done at all.

## What the counts showed

Each figure is from one run, built without LTO, on a busy machine. Counts are comparable between such runs, and times are not.

| Waste | Cause | Change | Before | After |
|---|---|---|---|---|
| A round of Raft for nearly every view | A view was confirmed after its wait in line. But any round that began since it *arrived* will do. | One round serves the views that were waiting, for 150 ms. | Not counted; at most one for each view | 1,100 rounds a second beyond the calm's, for 6,000 views |
| Owners asked about texts that they had been told were safe | In a storm, verdicts are held back until they can leave together, so they often left with `#paid`. The client took that word before its caller had seen the verdicts and noted the debts. | The word counts when its event is taken. | 97,579 texts in `storm.toml` | 6 |
| Turns of backlog came in bursts | A gate let senders in until a pile was ripe. Their edits come a round trip later, so it let in hundreds. | Turns are 12 µs apart for each edit that they usually bring. | 0 to 422 turns a second, by spans of 3 to 5 s | 169 to 229 while live edits went on |
| A view's buffers grew in steps, and each body had a lock and a buffer | | One buffer is used again for encoding, and bodies are read together. | 550 µs a view on the reading threads, with LTO | 450 without LTO, with `jemalloc` and the first row |

We had blamed the second row on slow syncs. The limit of 150 ms is for a [full network](full-network.md), where rounds that stop coming are the first thing to hold views back.

## Pinning a node's threads gained nothing clear

In the storm, a node's cores were between 3 and 30% idle, while its threads waited about twice as long as they ran. So [a script](experiments/cost/pin.py) changed their places every 2 s, in one full-size run.

| Places | A node's mean hold on a live edit, ms |
|---|---|
| Anywhere | 21.6, 19.6 |
| Consensus and the log on one core, applying on another, sockets and gates on two | 23.8, 16.8 |
| Reads and flushing on one core, and the rest on three | 18.2 |

The hold fell over those seconds anyway.

## The allocator

[Earlier trials](threads.md#huge-pages) took `jemalloc` and huge pages one at a time. The first saved memory and cost time, and the second did the opposite. Together they save both.
We used [one program that has either allocator](experiments/cost/either-allocator.patch), on `storm.toml` with a shorter calm and the machine's other cores busy. Each figure is one run.

| Nodes of one run, without LTO | Applying, s | Consensus, s | Peak MiB |
|---|---|---|---|
| `mimalloc` | 25.2 | 11.6 | 1,270 |
| `jemalloc` | 25.8 | 12.6 | 1,150 |
| `jemalloc` in huge pages | 24.3 | 11.3 | 1,110 |

| Pairs of runs side by side, with LTO | The nodes' CPU, s | Peak MiB | Drain, s | Hot group saved, p99 in ms |
|---|---|---|---|---|
| On a disk that others stalled: `mimalloc` | 214 | 1,450 | 51 | 336 |
| `jemalloc` in huge pages, and a cheaper backlog | 200 | 1,178 | 47 | 347 |
| In memory, with a third of the history: **`jemalloc` in huge pages** | 187 | 1,114 | 33.2 | 356 |
| The same, with a price of backlog that doubles at 6 ms of lateness, and not at 1.5 | 186 | 1,116 | 31.3 | 60 |

The 356 ms are from the two seconds in which the servers return. Later seconds had 23 to 85. We did not find whether that was the load tool, which had three cores, or the first touch of huge pages.
The cheaper backlog gains 2 s in one run, which is too little to risk the worst day's latency for. **None of these was run beside 981eb36,** whose whole file took 32 to 34 s and 1,120 MiB.

Without live edits the storm runs at 107,000 a second, and the cores are still a quarter idle. The one thread that applies then runs or waits for a core 85% of the time, so it is the next limit.

Building now needs `make`. Only release builds of nodes and relays take huge pages. We did not measure what they add to an idle node's memory, nor the personal server under the new allocator.

## The worst day

It was cut to 40 s, with all its readers, the storm at 10 s and the kill at 30 s. Each row is one run on all 32 cores. The later rows also have that day's work on feeds and on the load tool, so the gain is not this page's alone.

| p99, ms | Visible in calm | In the storm | Saved in the storm | Slowest edit | Returning servers' views, s |
|---|---|---|---|---|---|
| 727d882f, cut to 70 s | 94 | 175 | 124 | over 551 | about 20 |
| **With all of the above** | 77 | 143 | 120 | 511 | 12 |
| Also: views rest from 4 ms of lateness, and backlog's price doubles at 1 ms | 86 | 145 | 112 | 508 | 19 |

**Cheaper views made the views come sooner, and live edits hardly sooner.** Whatever is saved, views and backlog take. Holding them back gained no more than two runs differ by, so that is out.
In an earlier run without LTO, the median edit took 50 ms beyond its round trip, and a node held it for 20. The rest was in the sockets' threads and in the load tool, whose workers wait for a core longer than they run.

**A killed node's sockets now close before any client suspects it,** probably because huge pages are quick to free. We expected that to halve the slowest edit. It took off a tenth at most. In that second the two survivors make 4,400 handshakes,
of which 2,500 are patient, and clients take back 75,000 edits to send again. We did not trace where the slowest edit waits.

## Not built

- **Building a view once for all who ask.** A reply with bodies may be at most 100 ms old. By arithmetic, only the hot group's views are asked for twice in that time.
- **A cache of each channel's newest bodies** would hit two times in three, and save about a sixth of a view. It would be one more place that holds a retracted text.
- **A standby connection** would double the connections of every writer, to save 80 ms once.

## Next

1. After a kill, spread the patient clients' dials over several seconds, and trace the slowest edit.
2. Have a node say how long it held each edit, so that every report can tell its part from the load tool's.
3. Give a node of two cores a second thread for applying backlog.
