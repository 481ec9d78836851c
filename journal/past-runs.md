# Past runs

These are timings of earlier commits, each with its method. [Performance](../docs/performance.md) has the latest, and [another page](performance-0.1.0.md) those of release 0.1.0.
Times are in ms and at p99 unless they say otherwise.

## On separate machines, with relays

These runs are older than `aca9596`. They were built without LTO, with [switches for experiments](one-budget.md) left at their defaults. Each column is one run. The separate machines are virtual, with three nodes of four cores, and their tunnels take about a third of a busy node's time.

| `worst-day` | Limit | 500 readers, 4 relays | 5,000 readers, 16 relays |
|---|---|---|---|
| Hot group visible, before the storm | 125 | **509** | **9,060** |
| In its first 20 s | 125 | **614** | **never** |
| After the kill | 125 | **672** | **never** |
| Saved, in the storm's first 20 s | 80 | **477** | **436** |
| After the kill | 80 | **436** | **207** |
| The slowest edit | 500 | **3,149** | **2,316** |
| The storm drained, s | 60 | **150** | **not in 160** |
| Bytes that a reader gets for each entry, median | 150 | 134 | 133 |
| Jumps by readers | 0 | 0 | **855** |

With 16 relays the machines carried about 25 Gbit/s, and some readers fell behind before the storm.

## One load at a time

Each cell is the median and range of three runs, timed alternately as `short-day` was. **The hot group alone is saved more slowly than at `before-speed`.**

| | Limit | Tag `before-speed` | Commit `be71f22` |
|---|---|---|---|
| `hot-group`: saved | 10 | **12.0** (11.2 to 12.2) | **23.1** (22.9 to 23.8) |
| Visible | 40 | 32.8 (32.1 to 33.5) | 37.2 (37.1 to 37.9) |
| `storm`: drained, s | 16 | **25.2** (23.8 to 29.7) | **25.8** (21.2 to 28.3) |
| The hot group saved meanwhile | 50 | **108** (99 to 581) | **146** (90 to 148) |
| `failover`: slowest edit when the leader is killed, so that its sockets close | 550 | 323 (283 to 334) | 298 (240 to 310) |
| When it is frozen or cut off | 2,000 | 1,228 (1,123 to 1,276) | 320 (297 to 321) |

## What the fixes cost

The other sections were measured before the latest fixes for correctness. Here each change was run alternately with the commit before it, three times each, with seed 7,
on an otherwise idle machine with 32 AMD EPYC cores. The builds were release builds without link-time optimisation. Every run is given.

| Change | Workload | Figure | Before | After |
|---|---|---|---|---|
| A second sync for each write of the log (`1f019ce`) | `hot-group` | Saved, p99 | 25.2, 24.6, 24.2 ms | 24.4, 25.9, 25.1 ms |
| | | The slowest edit | 62, 75, 78 ms | 82, 93, 87 ms |
| A member's edits keep their order (`09f4f08`) | `storm` | All have drained | 42.2, 38.0, 35.6 s | 45.2, 39.5, 38.3 s |
| | | The median server has drained | 21.3, 18.4, 18.5 s | 34.4, 31.4, 29.6 s |
| Forwarded batches keep their order (`85e98af`) | `hot-group` | Saved, p99 | 24.9, 24.7, 23.6 ms | 24.8, 25.0, 23.6 ms |
| | | The slowest edit | 62, 73, 73 ms | 91, 90, 59 ms |
| All fixes together (`978bdb1` against `930a6ef`) | `hot-group` | Saved, p99 | 25.8, 24.0, 24.3 ms | 25.4, 24.4, 25.8 ms |
| | | Visible, p99 | 43.1, 38.2, 38.5 ms | 41.6, 38.9, 40.4 ms |
| Several fixes (`a075284` against `a5680f9`) | `hot-group` | Saved, p99 | 24.2, 24.4, 24.8 ms | 24.4, 24.0, 24.1 ms |
| | | Visible, p99 | 41.2, 38.8, 39.6 ms | 39.1, 38.5, 38.8 ms |
| | | The slowest edit | 61, 71, 61 ms | 69, 77, 80 ms |
| Several fixes (`a075284` against `a5680f9`) | `storm` | All have drained | 37.0, 32.0, 30.2 s | 41.7, 37.2, 40.8 s |
| | | The median server has drained | 28.4, 24.5, 23.4 s | 33.9, 28.0, 32.6 s |
| Edits keep their order across devices, carriers and stale views (`42ef4d9`) | `storm` | All have drained | 43.8, 34.2, 34.2 s | 40.1, 36.8, 31.4 s |
| | | The median server has drained | 34.8, 26.0, 25.7 s | 31.1, 27.9, 23.8 s |
| A node fetches missed orders before it confirms a read (`79e5045`) | `hot-group` | Saved, p99 | 25.0, 24.4, 25.1 ms | 24.4, 24.3, 24.7 ms |
| | | Visible, p99 | 41.9, 38.9, 40.8 ms | 38.7, 39.1, 40.0 ms |
| | | The slowest edit | 58, 58, 77 ms | 74, 60, 63 ms |
| No post is sent behind a rejected change to private (`6ffeab8`) | `storm` | All have drained | 37.8, 36.6, 32.3 s | 45.6, 38.8, 41.1 s |
| | | The median server has drained | 29.7, 28.2, 25.4 s | 39.3, 32.4, 34.9 s |
| A revocation is spread before it is acknowledged (`e7b7871`) | `hot-group` | Saved, p99 | 25.2, 25.0, 24.0 ms | 24.4, 24.1, 24.3 ms |
| | | Visible, p99 | 43.1, 39.5, 38.6 ms | 39.7, 38.6, 38.8 ms |
| | | The slowest edit | 82, 63, 75 ms | 70, 57, 65 ms |
| Several fixes (`446c47a` against `a075284`) | `hot-group` | Saved, p99 | 24.4, 23.9, 24.1 ms | 24.3, 24.2, 23.8 ms |
| | | Visible, p99 | 42.1, 38.6, 38.5 ms | 39.5, 39.1, 38.3 ms |
| | | The slowest edit | 66, 62, 93 ms | 75, 77, 65 ms |
| The same (`8b5536d` against `a075284`) | `storm` | All have drained | 36.0, 32.1, 35.3 s | 45.2, 38.5, 39.0 s |
| | | The median server has drained | 28.5, 23.6, 27.9 s | 38.8, 31.6, 31.2 s |
| Several fixes (`8cfa003` against `21177ba`) | `hot-group` | Saved, p99 | 25.6, 24.2, 24.3 ms | 27.5, 24.2, 24.3 ms |
| | | Visible, p99 | 47.3, 39.3, 38.9 ms | 43.0, 39.2, 38.4 ms |
| | | The slowest edit | 65, 58, 56 ms | 60, 66, 59 ms |
| Bodies are kept until their run is answered (`c90da68`) | `hot-group` | Saved, p99 | 27.4, 29.6, 28.7 ms | 28.8, 29.4, 26.9 ms |
| | | Visible, p99 | 49.2, 51.2, 51.3 ms | 50.6, 49.3, 45.8 ms |
| | | The slowest edit | 69, 71, 96 ms | 94, 96, 92 ms |
| The lease, and slow leaders giving way (`3500bdd` against `03ededd`, seed 1601) | `hot-group` | Saved, p99 | 25.8, 24.3, 25.0 ms | 24.7, 24.9, 24.9 ms |
| | | Visible, p99 | 42.2, 39.5, 40.8 ms | 42.0, 40.0, 39.6 ms |
| | | The slowest edit | 85, 61, 69 ms | 82, 66, 86 ms |
| Several fixes (`14a1546` against `8ead677`) | `hot-group` | Saved, p99 | 24.4, 24.4, 24.3 ms | 24.3, 24.1, 24.0 ms |
| | | Visible, p99 | 39.7, 40.7, 39.2 ms | 39.2, 39.1, 38.7 ms |
| | | The slowest edit | 65, 59, 61 ms | 61, 84, 68 ms |

The storm's runs of one build vary by up to 10 s, so the size of its gaps is uncertain.

### The fixes since `981eb36`

**Together, these fixes make the storm drain a third more slowly.** The nodes spend a third more CPU time on it, and 15% more on the hot group. A distant moderator's 60 pins are saved eight times as fast.

The two commits were run alternately, three times each, with seed 7 and no warm-up, on an otherwise idle machine with 32 AMD EPYC cores. Both were built with thin LTO and 16 codegen units,
and driven by the load tool of `44124f0` with `--hearth`. CPU time is the sum for the three nodes, from time 0 until the run had settled. Every run is given, in order. All held every promise, and none lost a text.

| Workload | Figure | Limit | `981eb36` | `44124f0` |
|---|---|---|---|---|
| `hot-group` | Saved, p99, ms | 10 | 28.1, 23.6, 24.6 | 26.3, 25.2, 25.2 |
| | Visible, p99, ms | 40 | 41.8, 36.4, 37.7 | 40.1, 38.7, 38.9 |
| | The slowest edit, ms | | 44.5, 68.8, 70.9 | 91.1, 65.2, 59.5 |
| | The nodes' CPU time, s | | 110, 99, 103 | 121, 115, 118 |
| | Memory of a node, MiB | 1,024 | 264, 280, 272 | 323, 329, 317 |
| `storm` | All have drained, s | 16 | 45.4, 35.3, 37.1 | 62.7, 48.1, 49.2 |
| | The median server has drained, s | | 39.5, 28.9, 30.5 | 31.8, 23.1, 25.5 |
| | The nodes' CPU time, s | | 307, 256, 264 | 427, 345, 351 |
| | The hot group saved in the storm's first 16 s, p99, ms | 50 | 822, 168, 221 | 372, 259, 533 |
| | Its slowest edit, ms | | 1,472, 319, 418 | 1,012, 755, 1,187 |
| | Memory of a node, MiB | 2,048 | 1,064, 1,106, 1,084 | 1,417, 1,542, 1,458 |
| `far-moderator` | 60 pins have drained over a 280 ms round trip, s | 2 | 9.13, 9.11, 9.12 | 1.14, 1.14, 1.14 |

The machine's host was busiest during the first run of each. Fat LTO [showed no gain](link-time.md) in the median drain or CPU time.

### The storm's views

`680d297` ends a line for views that could last as long as the storm. It was timed on `short-day` in the same way, with the seeds 18, 70411 and 52903 in that order.
Every run gave each edit its verdict, and hid each retraction within 3 s. On a slower machine, one run of the code before it with seed 18 had left 191,214 edits without a verdict.

| `short-day` | `21177ba` | `680d297` |
|---|---|---|
| All have drained, s | 139, 194, 135 | 111, 131, 124 |
| Views built | 89,811, 149,897, 89,509 | 82,538, 82,866, 82,547 |
| The hot group saved, p99, ms | 296, 393, 281 | 201, 197, 437 |
| Its slowest edit, s | 40.7, 122.2, 9.0 | 2.3, 2.2, 4.1 |
| The hot group visible, p99, ms | 295, 879, 495 | 1,261, 248, 345 |

One run of `short-day` at `930a6ef`, with seed 1601, held every promise and passed 9 of its 15 checks of speed. Its slowest retraction was hidden after 1.9 s, and its storm drained in 140 s.

### Which workloads are outlasted

A run is outlasted if every promise holds, every edit gets its verdict, and each retraction is hidden within 30 s. These are single runs of release builds without link-time optimisation, beside other work on the remaining cores.

| Workload | Commit | Cores | Seeds | Outlasted |
|---|---|---|---|---|
| `worst-day` | `15c57b4` | 28 | 15, 77302 | Both |
| `lost-machines` | `15c57b4` | 28 | 21, 48113 | Both |
| `one-core-day` | `271bb16` | 18 | 23 | Yes |
| `squeeze` | `15c57b4` | 28 | 19, 30571 | **Neither:** the slowest retraction took 59 s and 34 s. |

## With 5,000 readers on one machine

`worst-day` has three nodes of four cores and two relays of three. The two commits were timed alternately, three times each, with thin LTO and seed 2801, on an otherwise idle virtual machine
with 32 AMD EPYC cores. Both were driven by the load tool of `aca9596`. Each cell gives the three runs in order, and a miss is bold.

| | Limit | Commit `981eb36` | Commit `aca9596` |
|---|---|---|---|
| Hot group visible, before the storm | 125 | **310** / **167** / **181** | **131** / **137** / **207** |
| In its first 20 s | 125 | **6,533** / **2,746** / **3,398** | **1,689** / **1,904** / **1,503** |
| After the kill | 125 | **787** / **380** / **463** | **176** / **256** / **214** |
| Hot group saved, in the storm's first 20 s | 80 | **152** / **143** / **156** | **274** / **241** / **203** |
| After the kill | 80 | **93.6** / **86.1** / **102** | **91.5** / **97.2** / **96.3** |
| Its slowest edit | 500 | **1,995** / **1,793** / **2,182** | **1,039** / **1,141** / **1,144** |
| Other groups visible | 250 | **2,888** / **1,455** / **1,883** | **391** / **1,453** / **1,247** |
| Their slowest edit | 2,000 | 1,595 / 1,800 / **2,187** | 974 / 1,025 / 1,144 |
| The storm drained, s | 60 | **133** / **130** / **136** | **132** / **134** / **133** |
| A retraction hidden | 500 | **3,942** / **1,395** / **1,724** | **1,178** / **1,337** / **783** |
| The slowest retraction | 5,000 | **9,988** / **7,109** / **6,560** | 1,890 / 2,448 / 4,538 |
| The slowest of the storm's retractions | 5,000 | **11,892** / **10,193** / **8,351** | 1,742 / 2,339 / 4,506 |
| A newcomer's first view | 1,000 | **never** / **never** / **never** | **1,023** / **never** / **3,656** |
| A returning server's views, s | 30 | 29.7 / 27.0 / **33.9** | 15.2 / 27.7 / 16.5 |
| Memory of a node, MiB | 4,096 | 1,822 / 1,736 / 1,786 | 2,091 / 2,089 / 2,046 |
| Bytes that a reader gets for each entry, median | 150 | 132 / 132 / 132 | 134 / 133 / 134 |
| CPU time of the nodes, s |  | 874 / 842 / 894 | 944 / 931 / 950 |
| Of the relays, s |  | 827 / 799 / 859 | 808 / 808 / 814 |
| Of the load tool, s |  | 1,419 / 1,372 / 1,455 | 1,547 / 1,540 / 1,576 |

The newer commit shows edits sooner in the storm and after the kill. It saves them later in the storm's first 20 s, and its nodes use more CPU time and memory. No run reported a violation or a delay.

**The load tool lagged in every run,** so these times include some delay of its own. Its timed readers were over 10 ms behind in all 120 seconds with `aca9596`. With `981eb36` they were behind in
the storm's first 20 s and often afterwards, but seldom before. With both, its other readers were over 50 ms behind for most of those 20 s, and its personal servers were over 10 ms behind in one to six seconds of a run.

## On nodes of one core

`one-core-day` was run three times with the changes of `680d297`, without LTO, on 16 cores of a machine whose other cores and disk were in use. The run ends 300 s after the storm begins.

| Seed | The storm drained, s | The hot group saved | Its slowest edit |
|---|---|---|---|
| 23, while loading the history took three times as long as usual | **Not in 300**, with 315,616 edits left | 1,081 | 2,764 |
| 23 | 293 | 340 | 2,266 |
| 61877 | 187 | 342 | 2,866 |

One run of `overload/twelve-nodes` there drained in 65 s. The tool had only three cores, and timed the slowest live edit at 33 s.

## The worst day from 0.2.0 to 9996345b

With three nodes of four cores and two relays of three on one machine, [one run cut to 62 s](saved-to-visible.md), shortly before 0.2.0, gave 95 before the storm, **152** in it and 121 after the kill. The floors are 46 and 51.

### What the fixes since 0.2.0 cost

These are whole runs of `worst-day` with seed 48101, made alternately on one machine of 32 cores. Other tenants took some of its time, the load tool's readers lagged, and each commit ran its own load tool.

| | 0.2.0 | Commit `3356aa39` |
|---|---|---|
| Hot group saved, p50 | 57, 57, 54 | 70, 72, 69 |
| Hot group saved | 127, 129, 118 | 148, 155, 153 |
| Hot group visible | **176**, **172**, **163** | **170**, **183**, **166** |
| Its slowest edit saved | **570**, **554**, **565** | **589**, **730**, 498 |
| The storm drained, s | **114**, **111**, **108** | **113**, **111**, **114** |
| The nodes' CPU, s | 885, 854, 856 | 990, 957, 996 |

The later fixes were timed in the same way. In all six runs every edit got its verdict, and readers hid every retraction within 0.6 s.

| | Commit `d5e6987f` | Commit `c1d2cce7` |
|---|---|---|
| Hot group saved, p50 | 66, 65, 61 | 68, 70, 71 |
| Hot group saved | 162, 145, 135 | 143, 149, 147 |
| Hot group visible | **214**, **174**, **157** | **168**, **177**, **181** |
| Its slowest edit saved | **699**, **640**, **539** | **592**, **896**, **597** |
| The storm drained, s | **109**, **111**, **110** | **111**, **107**, **111** |
| The nodes' CPU, s | 994, 1,027, 1,025 | 1,054, 986, 1,018 |

The newest comparison with 0.2.0 includes the syncing of revisions, and was made in the same way.

| | 0.2.0 | Commit `c4bf63bc` |
|---|---|---|
| Hot group saved | 120, 105, 129 | 154, 285, 199 |
| Hot group visible | **187**, **154**, **179** | **212**, **338**, **221** |

## The worst day from 9996345b to c5b358f9

These are three runs each, made alternately on one machine of 32 cores, with three nodes of four cores and two relays of three. The seeds were 781231 to 781233, each commit ran its own load tool, and the machine's host stole under 0.2 cores on average in every run.

| | Limit | Release `9996345b` | Commit `c5b358f9` |
|---|---|---|---|
| Hot group visible, before the storm | 125 | 101, 98, 102 | 104, 101, 106 |
| In the storm | 125 | **283**, **188**, **195** | **243**, **232**, **244** |
| After the kill | 125 | **186**, **44,204**, **174** | **182**, **184**, **186** |
| Hot group saved, in the storm | 80 | **280**, **178**, **178** | **164**, **185**, **189** |
| After the kill | 80 | **157**, **194**, **159** | **125**, **115**, **130** |
| Its slowest edit saved | 500 | **944**, **803**, **736** | 426, 475, **527** |
| The storm drained, s | 60 | **108**, **never**, **107** | **112**, **110**, **107** |
| Edits with no verdict at the end | 0 | 0, **78,511**, 0 | 0, 0, 0 |
| The nodes' CPU, s | | 1,010, 1,219, 1,008 | 987, 1,003, 971 |
| Checks met | 16 | **8**, **5**, **9** | **11**, **11**, **10** |

## The worst day with the beat, at a733125f

These were three alternate runs each on 32 cores, with the seeds 782101 to 782103. The machine's host stole under 0.4 cores on average in every run. Each commit ran its own load tool.

| | Limit | Release `9996345b` | Commit `a733125f` |
|---|---|---|---|
| Hot group visible, before the storm | 125 | 100, 97, 94 | 85, 88, 85 |
| In the storm | 125 | **185**, **182**, **190** | **274**, **200**, **193** |
| After the kill | 125 | **194**, **259**, **195** | **174**, **199**, **159** |
| Hot group saved, in the storm | 80 | **170**, **166**, **183** | **105**, **116**, **108** |
| After the kill | 80 | **176**, **225**, **177** | **89**, **107**, **96** |
| Its slowest edit saved | 500 | **736**, **1,020**, **855** | 389, 418, 415 |
| Half of the returning servers had every verdict, s | | 70, 77, 68 | 41, 48, 43 |
| The storm drained, s | 60 | **114**, **114**, **111** | **102**, **106**, **102** |
| Edits with no verdict at the end | 0 | 0, 0, 0 | 0, 0, 0 |
| The nodes' CPU, s | | 1,053, 1,058, 1,045 | 730, 756, 740 |
| Checks met | 16 | **9**, **9**, **9** | **11**, **11**, **11** |

## The worst day at 16d8213c

These were three alternate runs each on 32 cores, with the seeds 783201 to 783203. Each commit ran its own load tool.

| | Limit | Release `9996345b` | Commit `16d8213c` |
|---|---|---|---|
| Time that the machine's host stole, in all, s | | 256, 4, 114 | 5, 186, 257 |
| Hot group visible, before the storm | 125 | **133**, 93, 100 | 82, 102, 84 |
| In the storm | 125 | **329**, **163**, **319** | **200**, **249**, **198** |
| After the kill | 125 | **287**, **187**, **253** | **170**, **205**, **220** |
| Hot group saved, in the storm | 80 | **295**, **151**, **307** | **109**, **198**, **116** |
| After the kill | 80 | **260**, **145**, **211** | 79, **136**, **143** |
| Its slowest edit saved | 500 | **1,629**, **932**, **1,094** | 393, **751**, 434 |
| The storm drained, s | 60 | **126**, **107**, **121** | **84**, **99**, **104** |
| Edits with no verdict at the end | 0 | 0, 0, 0 | 0, 0, 0 |
| The nodes' CPU, s | | 1,124, 1,035, 1,087 | 732, 763, 782 |
| Checks met | 16 | **6**, **9**, **7** | **12**, **9**, **10** |

## Half of the network at b95553be

These were three runs on 32 cores, with the seeds 782111 to 782113.

| | Limit | Measured |
|---|---|---|
| Time that the machine's host stole from the nodes early in the storm, % | | 0, 3, 3 |
| Hot group visible, before the storm | 125 | 75, 86, 78 |
| In the storm's first 20 s | 125 | **217**, **303**, **238** |
| After the kill | 125 | 119, **149**, **158** |
| Hot group saved, in the storm's first 20 s | 80 | **266**, **368**, **281** |
| Its slowest edit saved | 500 | **1,303**, **1,285**, **1,088** |
| The storm drained, s | 60 | 51, **63**, **63** |
| The slowest retraction hidden from a reader | 5,000 | 121, 175, 154 |
| A newcomer's first view | 1,000 | 773, 980, 393 |
| An idle server's bytes a second, at p90 | 3,000 | **15,286**, **14,967**, **15,098** |
| Checks met | 18 | **13**, **11**, **11** |

## The whole network before it was carried

These had the seeds 783102 to 783104. [Its own page](whole-network.md#four-runs-and-none-carried-it) has the machines and the profiles.

| | Limit | Commit `677864d1` | `4acf4cfd` | `4acf4cfd` |
|---|---|---|---|---|
| Cores of each of three nodes, and relays | | 4, 8 | 8, 8 | 8, 16 |
| Time that their hosts stole from the nodes, % | | 4 to 30 | 7 to 29 | 12 to 34 |
| Hot group visible, before the storm | 125 | **2,023** | **3,555** | **826** |
| In the storm's first 20 s | 125 | **1,265** | **32,883** | **3,727** |
| After the kill | 125 | **2,988** | **45,482** | **3,000** |
| Its slowest edit saved, s | 0.5 | **7.6** | **Never** | **17** |
| The slowest retraction hidden from a reader, s | 5 | **8** | **24** | **9** |
| The slowest text of an everyday group erased, s | 30 | 28 | **95** | **31** |
| Edits with no verdict 160 s after the storm began | 0 | **135,011** | **219,548** | **96** |
| Checks met | 18 | **3** | **1** | **2** |
