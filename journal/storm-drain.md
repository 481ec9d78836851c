# What set the worst day's drain, and a pace that overshot

## The problem

`worst-day` drained in 68 to 104 s, and was to reach 45 without making live edits later. On nine nodes backlog starved. **The drain did not reach 45 s.**

## Two machines, two limits

We expected the hot group's pace to be the limit. In the profiled run of the starting code (seed 950201, 71.5 s) it was not.

| Seconds | Backlog, edits a second | Nodes' cores busy | The relays' Gbit/s | What held it |
|---|---|---|---|---|
| 20 to 32 | 11,000 to 19,000 | 9 of 12 | 24 to 37 | First views |
| 32 to 40 | 45,000 to 56,000 | 7.5 | 52 | Backlog's price |
| 40 to 60, with a node down | 35,000 to 47,000 | 5.2 of 8 | 40 to 45 | The same |
| 60 to 84 | 33,000 to 39,000 | 8 of 12 | 38 | The least share of two nodes. The third got under 2,500 a second. |
| 84 to 92 | 22,000, and then 9,000 | 6 | 44 | The pace |

The hot group has a tenth of the backlog, and got about a tenth of what was let in. So there the scheduler set the drain, beside four idle cores.

On the benchmark's machine, which is slower, all but the hot group's backlog ended near second 75 in five runs of six, and the storm took 85 to 101 s. Its readers fall behind above about 40 Gbit/s, which is 3,300 entries of backlog a second beside the live ones.
**So 45 s cannot be had there by admitting differently.** It needs 5,800 a second from the storm's start, or about 54 Gbit/s. The relays' cores are 95% busy already, and the load tool's timed readers lag.

## The pace overshot

The storm's visible p99 of 173 ms came from seven seconds, whose p99 was 160 to 230 ms while saving took 80 to 120. With [one relay and a load tool that is short of cores](experiments/storm-drain/README.md) the same swing was plain:
every four to seven seconds the room climbed until readers were 0.4 to 1.5 s late, and then fell to a fifth. We infer that readers say that they are late about half a second after their limit was passed, and the room grew by 30% of the cap in each second.

There was a second cause. Each node took all of the pace that the others had not lately used, so three could take it at the same moment.

These ways took turns within one run. Cells are means over seconds, of which each row has 9 or 10 in the first run and 25 in the second.

| Way | The hot group's backlog, a second | Visible p99, ms |
|---|---|---|
| A cap of 17.5 million copies a second | 3,419 | 401 |
| **That, and each node grows into its part of what is unused** | 3,435 | 228 |
| A cap of 14 million | 3,030 | 570 |
| That, with the same sharing | 2,538 | 259 |
| The second run, with the sharing and 15 million: the room regains 30% a second | 3,245 | 419 |
| **It regains 12%** | 2,197 | 216 |

The last two rows are not a fair pair: most of the other groups' storm fell in the last one's seconds. A fluid model, which showed the same swing, gave a slower regain 20 to 45% less lateness for 1 to 4% of the drain.
In that model a slower fall was worse, and so was returning quickly to the last good rate, as CUBIC does. Counting a reader as very late from 30 ms did best. We left that, since a real audience has that much jitter.

With the slower regain, 2% of very late readers would have halved the pace. So the share that costs nothing went from 1% to 1.5%. The runs at full size did not have that.

## Backlog's price

Any lateness over 9 ms raised the price to 8, where idle cores buy less than the least share. [Five prices took turns](experiments/storm-drain/README.md) on three nodes of four cores, with no crowd. Each row has 4 to 6 seconds, on a disk that compilers shared.

| Highest price | Edits a second | Saved p50; p99, ms |
|---|---|---|
| 8, as before | 71,000 | 65; 119 |
| 8, reached 2.5 times as late | 73,000 | 68; 181 |
| **2** | 77,000 | 67; 131 |
| Always 1.6 | 90,000 | 66; 117 |
| 1.2 | 92,000 | 77; 227 |

We chose 2, and kept the low price for a node whose live edits are on time. A larger least share would gain as much on this machine, and swamp a slower one.
The high price had also kept backlog out of the storm's first seconds, so backlog now gives way to a wave of first views, as it did to one of handshakes. That was not timed by itself.

## At full size

Release 0.3.0 and the changes above took turns on the benchmark's machine, each under its own load tool. **Each setting has one run, and the later commit has all other work since the release too.** Times are p99 in ms, with the release first.

| Cap in millions; rise in s; regain | Stolen, % | Visible in the storm | After the kill | Saved after the kill | Drain, s |
|---|---|---|---|---|---|
| **15; 12; 12** | 1.0, 0.3 | 245, 149 | 195, 142 | 99, 86 | 101, 85 |
| 17.5; 10; 12 | 0.2, 0.6 | 199, 169 | 178, 160 | 85, 103 | 90, 95 |
| 13; 12; 30, and a price that is always 2 | 0.3, 1.3 | 182, 154 | 214, 178 | 93, 130 | 93, 98 |

Edits were visible sooner in all three, and **the drain did not change.** Saving after the kill was slower in two, mostly at the killed node's return, and we did not part that from the steal. The runs do not rank the settings.
The quicker machine, where the price was the limit, has not run them.

## Idle time that was not idle

The scheduler took all time that was not its process's for idle. It now also reads the kernel's count for its own cores, four times a second.

Backlog's window closed to 32 edits for any lateness. It now goes below its least size only if this node's own links explain most of the delay, so one late leader cannot close it either.
We made no window for each leader. That [lost before](experiments/relays-follow-leads/nine-nodes.md), and a storm ends only when its slowest leader has finished.

The next runs have both changes, the new price and the sharing of the pace, beside the same program without them.

| [A storm with a busy loop on each core](experiments/storm-drain/README.md), one run each | Saved p99 in its first 20 s, ms | Later | Views p99, s | Drain, s |
|---|---|---|---|---|
| Without | 3,369 | 815 | 55 | 57 |
| With | 344 | 4,067 | 13 | 49 |
| **With the next change too** | 77 | 63 | 9 | 49 |

In the second row live edits were late once the least share had grown. It was 4,500 edits a second for each of six cores, and the nodes got two. So it now grows only within what other programs leave.
The third row also has the new pace, and that hour's work on apply threads and links, so its gain is not this change's alone.

| `nine-small-nodes`, one copy with three nodes on one core: without, with | Drain, s | Saved p99, s | Slowest erasing of a text, s |
|---|---|---|---|
| Seed 41001 | 32, 26 | 23, 10 | 23, 17 |
| 41002 | 31, 33 | 24, 30 | 22, 33 |
| 41003 | 41, 33 | 9, 18 | 36, 30 |
| 41004, only the third row's program | 28 | 4 | 18 |

The pairs show no sure gain. The window stayed at 512 or more, where it had been 150 to 500, and credit then held backlog instead. Live edits waited for seconds before they were proposed, and about 50 ms after.
Reads hardly ever waited for credit either way, since the part of them that is charged was under their least share.

## Nodes that come back

A node with a crowd tells some senders to move, and relays ignored that. They now take such a backlog to the node where they have fewest clients. A test shows it, and no run has timed it.
On crowded cores a tester saw 200 senders stay on one node for 20 s. A node that is late takes none, which may be why.

In the profiled run the returning node gave 40 turns a second, of about 40 edits each. We infer that the advice went to senders whose turn was behind them, and who kept asking about an edit that waited for another. Those are no longer told.

## The cost of an edit

An edit of backlog costs about 67 µs over three nodes. Its gate has 0.36 of the nodes' 6 cores, for signatures, hashes and texts. The lobby, the piles and the pace together have under 0.02, so we changed nothing there.
Applying has 1.9, the body cache and the feeds 1.6, and clients' sockets 1.1.
