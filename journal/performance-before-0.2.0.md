# Figures from before release 0.2.0

These stood in the manual until that release. Each names its commit, and [Performance](../docs/performance.md) has the later ones. Unless a section says otherwise, a figure is from one run on loopback,
on an idle virtual machine with 32 AMD EPYC cores. Times are in ms and at p99. In runs of `56c5a26` and of release 0.1.0, writers mostly asked for no attestations, which real ones do.

## The worst day

A group at 4,000 edits a second, 500 a second in other groups, a storm of 8,000 personal servers with 2.4 million edits at 20 s, and the leader killed at 40 s. Groups are private, links
have TLS, and clients have a 40 ms round trip. No peer carries these workloads. The checker found no broken promise in any run.

### With 500 readers

`short-day` has three nodes of two cores and two relays of three. Each cell is the median and range of three runs with fresh seeds, timed alternately, with thin LTO. A miss is bold.

| | Limit | Tag `before-speed` | Commit `c658699` |
|---|---|---|---|
| Hot group visible, before the storm | 200 | 74 (68 to 90) | 79 (78 to 81) |
| In its first 20 s | 200 | **never** | **240** (234 to 254) |
| After the kill | 200 | **never** | 143 (139 to 175) |
| Hot group saved, in the storm's first 20 s | 150 | **158 s** (115 to 173) | **213** (194 to 215) |
| After the kill | 150 | **118 s** (49 to 139) | 121 (111 to **159**) |
| Its slowest edit | 1,000 | **174 s** (133 to 183) | **3,150** (2,878 to 3,265) |
| Other groups visible | 400 | **214 s or never** | **648** (608 to 856) |
| Their slowest edit | 2,000 | **172 s** (121 to 182) | **3,068** (2,889 to 3,179) |
| The storm drained, s | 180 | 175 (135 to **188**) | 95 (87 to 101) |
| A retraction hidden | 500 | **174 s** (86 to 192) | 62 (58 to 66) |
| A newcomer's first view | 1,000 | **never** | **2,904** (2,720 to 3,224) |
| A returning server's views, s | 60 | **236** (181 to 239) | 55 (38 to 55) |
| Memory of a node, MiB | 4,096 | 1,940 | 1,473 |

The budget's first and least rates and two of the client's timers have changed since `c658699`, and `short-day` has not been timed with them.

"Never" means that over 1% of the samples had no end, as when a reader fell so far behind that it jumped. A view that lags is marked stale, so promise 4 holds.

### With 5,000 readers on one machine

`worst-day` has three nodes of four cores and two relays of three. The two commits were timed alternately, with thin LTO and the seeds 38101 to 38103, on an otherwise idle virtual machine
with 32 AMD EPYC cores and no AVX-512. Both were driven by the load tool of `8afa47d4`, so [the tool's own gain](tool-share.md) is in both columns. Each cell gives the three runs in order, and a miss is bold.

| | Limit | Commit `57cfebad` | Commit `8afa47d4` |
|---|---|---|---|
| Hot group visible, before the storm | 125 | **530** / 114 / 119 | 90 / 94 / 89 |
| In its first 20 s | 125 | **4,137** / **1,150** / **1,266** | **200** / **270** / **343** |
| After the kill | 125 | **4,674** / **184** / **170** | 124 / **163** / **128** |
| Hot group saved, in the storm's first 20 s | 80 | **953** / **257** / **246** | **130** / **154** / **115** |
| After the kill | 80 | **305** / **84** / **93** | 79 / **97** / **82** |
| Its slowest edit | 500 | **3,007** / **1,390** / **873** | **720** / **724** / **642** |
| Other groups visible | 250 | **1,142** / **376** / **390** | 236 / **just over 250** / 235 |
| Their slowest edit | 2,000 | 1,619 / 957 / 958 | 839 / 807 / 752 |
| The storm drained, s | 60 | **134** / **129** / **132** | **95** / **111** / **104** |
| A retraction hidden | 500 | **4,301** / **671** / **922** | 85 / 113 / 178 |
| The slowest retraction | 5,000 | **5,525** / 1,338 / 1,515 | 332 / 476 / 960 |
| The slowest of the storm's retractions | 5,000 | **5,224** / 1,282 / 1,481 | 331 / 466 / 867 |
| A newcomer's first view | 1,000 | **2,024** / 401 / 505 | 442 / 491 / 428 |
| A returning server's views, s | 30 | **93** / 23 / **36** | 22 / 28 / 18 |
| Memory of a node, MiB | 4,096 | 2,413 / 2,217 / 2,144 | 2,383 / 2,270 / 2,293 |
| Bytes that a reader gets for each entry, median | 150 | 133 / 134 / 134 | 132 / 132 / 132 |
| CPU time of the nodes, s | | 971 / 912 / 918 | 826 / 889 / 867 |
| Of the relays, s | | 783 / 781 / 798 | 669 / 726 / 697 |
| Of the load tool, s | | 1,491 / 1,443 / 1,472 | 1,381 / 1,470 / 1,429 |
| The machine's wait for its host's cores, s | | 260 / 2 / 5 | 2 / 56 / 2 |

No run reported a violation or a delay. A retraction is timed from its acknowledgment. The newer commit paces those that were queued offline, so they are [acknowledged later](first-seconds.md).

**The load tool lagged in every run,** so these times include some delay of its own. Its timed readers were over 10 ms behind in most seconds, and its other readers over 50 ms as the storm began.

### On separate machines, with relays

This is one run of `worst-day` at `8afa47d4`, with seed 3102. Three nodes and 16 relays each had a virtual machine of four cores, and 16 load machines had five. The network added the 40 ms round trip.
Two relays lost half of their time to their hosts, and the load tool lagged. The checker found no broken promise, but some readers jumped, and 42,888 submissions had no verdict at the end.

| | Limit | Measured |
|---|---|---|
| Plain sockets that send the calm's bytes, above their least delay | | 1,284 to 2,094 |
| Hot group visible, before the storm | 200 | **737** |
| In its first 20 s | 200 | **998** |
| After the kill | 200 | **565** |
| Its slowest edit | 500 | **8,061** |
| The storm drained, s | 60 | **not in 160** |

[The journal](real-packets.md) has what we know of the causes, and a run with 500 readers.

### On nodes of one core

`one-core-day` was run once at `8afa47d4`, with seed 38207 and relays of one core, on 12 cores of which other work shared four. It was outlasted, and met 5 of its 15 limits.
The storm drained in **283 s**, where the limit is 240 and the run ends at 300. The slowest live edit took **3.1 s**, and readers waited over 5 s for a text 200 times.

### Connected personal servers

**Hearth does not carry the whole network.** A quarter of it [collapsed before the storm](real-packets.md#a-quarter-of-the-network-at-8afa47d4) on separate machines.
[The journal](resting.md) has the cost of an idle personal server, and the delay on phones.

## Thin networks and silent machines

Both have the worst day's live traffic, TLS and round trip, on nodes of four cores.

**`squeeze` is missed.** While each node has only 20 Mbit/s and a storm arrives, the nodes have no majority, so quiet groups wait 26 s at p90 where the limit is 3. From ten seconds after the network is back,
the hot group is visible in 259 ms. That is one run on separate machines, with 20 readers. A network of their own for the links between nodes should avoid it, which is untested. [The journal](full-network.md) has the cause.

`lost-machines` was timed as `short-day` was.

| `lost-machines`: 1,000 readers, no storm | Limit | Tag `before-speed` | Commit `c658699` |
|---|---|---|---|
| Slowest edit while the leader, a follower and a relay go silent in turn | 700 | **2,254** (2,081 to 2,290) | **2,505** (1,995 to 2,844) |
| Slowest to be visible while a node is silent | 1,000 | **3,026** (2,837 to 4,309) | **2,532** (2,026 to 2,869) |
| The same for the relay | 1,500 | **4,402** (4,170 to 4,923) | 931 (876 to 941) |
| Visible, from 3 s after the relay went | 200 | 125 (114 to 137) | 99 (98 to 108) |
| Visible while the leader runs in fits, p90 | 125 | **627** (621 to 635) | 86 (86 to 88) |
| Slowest hiding | 2,000 | **4,192** (4,028 to 4,706) | 882 (823 to 882) |
| Most dials in a second | 6,000 | 1,740 | 1,870 |

A [cause of the slowest edits](silent-machines.md) was removed after that commit. At a quarter of the traffic, the slowest edit then took 638, 696 and 3,167 ms in three runs.

## One load at a time

The two commits were timed alternately, three times each, with thin LTO, one load tool and seed 2802.

| | Limit | Commit `981eb36` | Commit `26038ed5` |
|---|---|---|---|
| `storm`: drained, s | 16 | **34.4** / **32.2** / **33.8** | **37.2** / **36.4** / **39.0** |
| The hot group saved meanwhile | 50 | **467** / **223** / **86** | **165** / **330** / **263** |
| CPU time of the nodes, s | | 251 / 247 / 254 | 263 / 261 / 264 |
| Memory of a node, MiB | 2,048 | 1,130 / 1,117 / 1,110 | 1,435 / 1,414 / 1,483 |
| `cost-live`: saved | 10 | **21.6** / **20.4** / **20.1** | **11.8** / **12.5** / **12.9** |
| CPU time of the nodes, s | | 145 / 147 / 153 | 114 / 110 / 115 |
| `hot-group`: saved | 10 | **22.4** / **24.6** / **29.7** | **14.8** / **17.9** / **15.4** |
| Visible | 40 | 34.9 / 37.3 / **43.4** | 19.2 / 24.6 / 21.1 |
| CPU time of the nodes, s | | 93 / 101 / 104 | 154 / 155 / 150 |

Since then, backlog gives way to live edits sooner, and frames are longer. In shortened runs [the storm drained in 39 to 45 s](storm-cost.md), and [the hot group was visible in 32 ms](bytes.md).

### Beside the peers

These are from `56c5a26`, on another day. They have three nodes of two cores, public groups, no round trip, and no TLS for clients unless a row says so. The seed is 1603.

    bench/peers/compare.py --seed 1603

The peers are PostgreSQL 18.6 (a quorum commit), NATS JetStream 2.15.1 (`sync_interval: always`) and etcd 3.5.30, each at the best of the settings tried. They check no signature and no
rule, and are written to in batches, where each of Hearth's writers has its own connection. [Their README](../bench/peers/README.md) has the method. No row has an unfinished sample.

| `hot-group`: 4,000 edits a second, and 1,000 readers who take 9 Gbit/s | Saved | Visible, p50 | Visible |
|---|---|---|---|
| The limit | 10 | | 40 |
| **Hearth** | 6.9 | 11.5 | 21.3 |
| Hearth with TLS | 8.4 | 13.5 | 27.4 |
| etcd, with writes 10 ms apart | 36.5 | 15.1 | 35.8 |
| PostgreSQL, polled every 40 ms | 9.4 | 24.1 | 45.3 |
| NATS, republishing | 105 | 58.9 | 109 |
| The floor: TLS sockets that only send the same bytes | | 1.0 | 1.8 |

Hearth's other run, with seed 1601, gave 7.1, 11.7 and 21.7. In short trials PostgreSQL fell behind when it was polled every 20 ms or faster, and so did NATS with a consumer for each reader. No poll between 20 and 40 ms was tried.
For the worst day's 5,000 readers and round trip, on its relays' six cores, the floor is 56.

| `storm`: 2.4 million edits beside the hot group, which has **three** readers | Drained in, s | Hot group saved |
|---|---|---|
| The limit | 16 | 50 |
| **Hearth** | 14.6 | 34.2 |
| PostgreSQL, with six writers and batches of 3,000 | 10.5 | 135 |
| etcd, with three and 1,000 | 13.6 | 78.0 |
| NATS, with six and 3,000 | 14.5 | 435 |

## More nodes

**Every limit here is missed:** 6, 12 and 24 nodes should do 1.8, 3.5 and 7 times as much as three. Every promise held.

Each node has a virtual machine of two AMD EPYC cores, which also run its network's tunnels. Some lost up to half of their time to their hosts. The same 24 ran as eight clusters of 3, four of 6, two of 12 and one of 24, once each, at `1ed85a43`.
There were three zones and four shards for each node. Every three nodes had one copy of `spread.toml`, on a load machine of eight cores. A second run had no storm, and a ramp from 500 to 12,500 edits a second for each copy.
The first column is that run's busiest second with a p99 of at most 100 ms. Cells give thousands of edits a second, as median and range, and then the ratio to three nodes.

| Nodes | Live, within 100 ms | Live, in the best 5 s, with delays of seconds | The storm, until drained |
|---|---|---|---|
| 3 | 7.1 (none to 8.0) | 29 (23 to 35) | 93 (65 to 109) |
| 6 | 8.7 (4.0 to 10.0): **1.2** | 47 (43 to 50): 1.6 | 134 (119 to 150): **1.4** |
| 12 | 8.0 (7.9 to 8.1): **1.1** | 107 (105 to 110): 3.7 | 245 (212 to 277): **2.6** |
| 24 | **None** | 202: 6.9 | 387: **4.2** |

An edit costs about the same at each size, but [the slowest machine seems to set the pace](more-machines.md).

## Measured on release 0.1.0

These have not been run since. None has TLS or a round trip unless it says so. [The journal](performance-0.1.0.md) has every run, with its commit and conditions.

| Workload | | Limit | Measured |
|---|---|---|---|
| `hot-ceiling`: 64,000 edits a second in one group, on nodes of 2 cores | Saved | 50 | **74 to 85** |
| `full-house`: 60,000 readers of 100 edits a second, through four relays | Visible | 400 | 197 |
| `overload/outage` | Visible, from 3 s after a majority returns | 250 | 42 |
| `overload/latecomers` | Slowest server with five queued edits, in a storm | 2,000 | 59 |
| `overload/flood` | Other groups, while one is offered 200,000 edits a second | 250 | 233 |
| `overload/thrice` | Memory of a node at three times capacity, MiB | 1,024 | 478 |
| `idle-groups`: 30,000 groups | A node's share of a core, after a restart and after loading | 5% | 3%, **7.5%** |
| | Its memory then, MiB | 500 | 99, **653** |

### Fifty million entries

One group of 60,000 members, on nodes of four cores, with the files in the page cache. `big-history.toml --keep DIR` takes 13 minutes and 50 GB, and `big-rebuild.toml` 7 more.

| | Limit | Measured |
|---|---|---|
| A cold join, with no round trip | 500 | 5.2 |
| An old page with its bodies | 150 | 10.2 |
| A full replay that checks the roots, s | 30 | 7.0 |
| Saved, at 1,000 edits a second | 25 | 16.3 |
| Memory of a node, MiB | 2,048 | 1,551 |
| Disk for each entry, bodies aside, bytes | 250 | 186 |
| The last million's rate, against the first's | 70% | 88% |
| Ready after `kill -9`, s | 5 | 0.26 |
| A wiped node is ready, with 9.3 GB, s | | 36 |

### Each interface

Medians on `hearth dev`, with every answer checked. The client is a debug build.

    cargo run -p hearth --example interfaces -- hearth-dev target/release/hearth

| 100 members and 200 posts / 50,000 and 300,000 | WebSocket | XRPC | Personal server | Command line |
|---|---|---|---|---|
| Found a group | 2.5 / 1.5 | 1.4 / 1.7 | 3.1 / 5.4 | 8.2 / 8.0 |
| Join (one try) | 0.8 / 0.9 | 0.8 / 0.8 | 2.9 / 5.0 | 8.5 / 9.0 |
| Post | 0.7 / 0.7 | 0.7 / 0.8 | 2.4 / 3.5 | 4.9 / 5.2 |
| Ban | 0.7 / 0.7 | 0.7 / 0.8 | 2.2 / 2.8 | 5.1 / 4.6 |
| An old page | 0.6 / 0.7 | 0.5 / 0.5 | 0.8 / 10.5 | 3.2 / 9.1 |
| Look up a member | 0.5 / 0.5 | 0.3 / 0.3 | 1.9 / 11.4 | 4.2 / 10.1 |
| Retract 50 / 10,000 posts (one try) | 1.1 / 42 | 1.1 / 52 | 8.2 / 648 | 11.2 / 606 |

[Personal server](personal-server.md#speed) and [Web app](web-app.md#speed) have their own figures.

### On separate machines

These runs have TLS, and virtual machines whose tunnels take about a third of a busy node's time.

- Twice the worst day's writes, with a tenth of the readers for each copy, kept the promises on 38 machines, but not the limits on delay. Ten times, on 1,000 machines,
  collapsed and could not be checked.

## What Hearth spends above the floors

Each figure is from one run of commit `56c5a26` with TLS and private groups, whose writers asked for no attestations. The live and storm rows come from shorter forms of `cost-live.toml` and
`cost-storm.toml`. The floors assume a commit every 2 ms, 145,000 signatures in the storm, and an estimated 1.15 µs for a replica to apply an edit.
[Sends](sends.md) have since become about a fifth cheaper, and [a reader's entry](reader-cost.md) about a third.

| CPU time in µs, unless a unit is given | Floor | Spent | The largest causes |
|---|---|---|---|
| **Visible p99 in calm, with 2,500 readers on one relay** | 46 ms | 151 to 179 ms | A frame lasts 46 ms, and is sent to all readers in one burst. |
| **A relay's send of 48 KB** | 12.7 | 24 to 29 | The kernel takes 51%, polling cold state 19%, AES 16% and copies in rustls 8%. |
| **A reader's work for each entry** | 0.5 | 2.2 | The view takes 1.9. |
| **A live edit on three nodes, at 4,000 a second** | 66 | 500 to 640 | |
| of which sleeping and waking | 13 | 190 | An edit passes between threads ten times. |
| Raft and its links | 9 | 88 | Sends are tiny. |
| syncing the log | 15 | 83 | |
| clients' sockets and the feed | 9 | 65 | With few readers, each entry has a frame of its own. |
| applying and flushing | 3.5 | 37 | Caches are probably cold. |
| the gate | 16 | 35 | A batch holds one signature. |
| **A live edit at 64,000 a second** | 21 | 81 | Sockets and the feed take 38%, applying 22% and signatures 15%. |
| **A storm's edit on three nodes** | 7.2 | 42 | The allocator takes 18%, spread over the rows below. |
| of which applying and flushing | 3.5 | 14.7 | |
| sockets and 8,000 handshakes | 0.9 | 9.1 | Writes are small. |
| 82,800 first views | 1.7 | 8.6 | Each body is read from its file, and each field gets a buffer. |
| Raft and its log | 0.4 | 5.5 | Sends and syncs are small, and each wakes a thread. |
| the gate | 0.7 | 3.8 | Signatures are under half of it. |
| **The storm's drain on six cores** | 3 s | 19 s | |
| **An idle personal server, for each second** | 3.1 | 403 | That was a probe for each group every 3 s. One poll for the connection has since [cut it to about a third](attention.md#what-it-gained). |
