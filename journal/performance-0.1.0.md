# The figures that 0.1.0 was released with

This is the page as it then stood, with every run and commit. Its headlines said more than we had measured:

- The 175 ms of the worst day is loopback without TLS, needs about 100 Gbit/s, and half its window comes before the storm.
- The storm that drained in 13 s had three readers, not 1,000.
- "Twice the worst day" had a tenth of the readers for each copy.
- The 10 ms join has no round trip, and the 164 ms failover is of a process whose sockets close.
- The peers' figures came from [an unfair comparison](peers.md).

[Before the front](before-front.md) has what a more honest tool found.

## The page

Hearth carries the worst day (without TLS), the hot group, 60,000 readers, failover and a log of 50 million entries within their limits. **The storm drains near its limit,
one group at 64,000 edits a second misses its limit, and ten worst days on 1,000 machines collapsed. PostgreSQL, which checks nothing, drains the storm in under half the time.**
[Load testing](../docs/load-testing.md) defines the workloads and the metrics. Times are in ms unless they say otherwise.

    cargo build --release
    target/release/hearth-load run workloads/worst-day.toml --seed 961 --report day.json
    python3 bench/plot.py day.json day.svg

Up to [The peers](#the-peers), figures are from `05853b3`, which differs from the release only in that it waits for a frozen node when it fetches a body. They
were taken on loopback, on an otherwise idle virtual machine with 32 AMD EPYC cores, 125 GB and one disk. Its speed depends on its host, and varies by up to a factor of two.

- † is `f706b2b`, whose feeds cost more when they were behind. Its runs of `overload/` shared the machine with one compiler.
- ‡ is a peer's run from another hour.

## The worst day

A group at 4,000 edits a second with 5,000 readers, 8,000 personal servers that return at 20 s with 2.4 million edits, and the leader killed at
40 s. Three nodes have four cores each and two relays three. Clients have a 40 ms round trip. No peer carries this workload.

![Delay and throughput over the worst day, seed 961](worst-day-0.1.0.svg)

| | Limit | Seed 961 | 941† | 942† | 962, with `--private --tls` |
|---|---|---|---|---|---|
| **Hot group visible, p99, in the first 39 s** | 250 | 173 | 187 | 172 | **260: missed** |
| The same from 43 s on | 250 | 135 | 148 | 150 | 199 |
| Hot group saved, p99, in the first 39 s | 100 | 67.4 | 78.5 | 76.0 | 97.2 |
| The same from 43 s on | 100 | 47.6 | 48.6 | 48.7 | 48.5 |
| Its slowest edit | 1,500 | 539 | 623 | 692 | 973 |
| Other groups visible, p99 | 400 | 240 | 264 | 241 | **431: missed** |
| The storm drained, s | 60 | 45.0 | 48.5 | 52.2 | **69.7: missed** |
| A retraction hidden, p99 | 500 | 120 | 174 | 144 | 316 |
| The slowest | 5,000 | 509 | 842 | 650 | 1,664 |
| The slowest of the storm's | 5,000 | 381 | 767 | 612 | 1,245 |
| A newcomer's first view, p99 | 2,000 | 1,122 | 1,498 | 1,121 | 1,340 |
| A returning server's views, p99, s | 30 | 11.5 | 15.2 | 12.0 | 14.5 |
| Memory of a node, MiB | 4,096 | 2,005 | 2,002 | 2,027 | 2,085 |
| The tool behind its schedule, p99 |  | 3.0 | 3.7 | 3.7 | 5.0 |

- **With private groups and TLS it missed three limits,** by 4 to 16%. An earlier build met them all in one run.
- **It needs the whole machine.** Beside other work, a build from shortly before passed 6 of the 13 checks, with a visible p99 of 938 and the storm drained in
  104 s. An earlier one did the same on a slow host. The five promises held in both.
- **The tool's storm is smoother than a real one.** Its returning servers take turns on nine threads, and load their views without going on to follow them.

## The reconnect storm

The same storm and hot group, on three nodes of two cores each.

| | Limit | Seed 961 | 962 | 941† | 942† | 943† | 5 ms syncs, 2 ms between replicas† | Every edit sent twice† |
|---|---|---|---|---|---|---|---|---|
| Drained in, s | 16 | 15.0 | 13.0 | **16.1: missed** | 14.1 | 15.7 | **17.6: missed** | **62.7: missed** |
| Hot group saved, p99 | 50 | 30.4 | 32.9 | 28.7 | 28.7 | 32.8 | **64.6: missed** | 45.2 |
| Slowest hiding, hot group | 1,000 | 61.6 | 42.3 | 27.7 | 39.7 | 53.5 | 73.6 | 74.4 |
| Slowest hiding, storm | 5,000 | 19.1 | 22.3 | 28.6 | 19.6 | 34.8 | 59.9 | 19.5 |
| Memory of a node, MiB | 2,048 | 1,347 | 1,431 | 1,318 | 1,362 | 1,333 | 1,329 | 1,441 |
| The tool behind its schedule, p99 |  | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 |

That is about 150,000 to 185,000 edits a second, short of our aim of 275,000. Sent twice, it takes four times as long: each copy comes alone, with its own
signature, and often has to wait for another edit.

| Peer, for the same storm | Drained in, s | Hot group saved, p99 |
|---|---|---|
| PostgreSQL, six writers and batches of 3,000 | 5.6, 7.0‡ | 44.8, 112‡ |
| NATS, the same | 14.8 beside a compiler, 9.0‡ | 146, 54.4‡ |
| NATS, three and 1,000 | 10.8‡ | 28.5‡ |
| etcd, three and 1,000 | 11.0‡ | 57.2‡ |

## The hot group

4,000 edits a second from 5,000 members, with 1,000 readers, on three nodes of two cores each.

| | Limit | Seed 961 | 941† | PostgreSQL | NATS |
|---|---|---|---|---|---|
| Saved, p99 | 10 | 7.0 | 7.3 | 22.2, 11.6‡ | 19,350‡ |
| Visible, p99 | 40 | 24.4 | 24.3 | 38.3, 28.0‡ | 20,234‡ |
| Retraction hidden, p99 | 100 | 20.1 | 20.4 |  |  |
| Memory of a node, MiB | 1,024 | 240 | 231 |  |  |
| The tool behind its schedule, p99 |  | 0.3 | 0.3 |  |  |

NATS could not keep up with the readers.

## One group at 64,000 edits a second

| | Limit | Seed 961 | 962 | 941† | 952† | PostgreSQL, for 10 s | NATS, for 10 s |
|---|---|---|---|---|---|---|---|
| Saved, p99 | 50 | **84.8: missed** | **73.9: missed** | **102: missed** | **653: missed** | 20.9‡ | 21.5‡ |
| Memory of a node, MiB | 2,048 | 723 | 707 | 813 | 836 |  |  |
| The tool behind its schedule, p99 |  | 0.3 | 0.3 | 0.3 | 0.3 |  |  |

The six cores are nearly full, so the host's speed decides the figure, and our aim of 190,000 a second is far off. Run in turn with seed 952, `b5f412b`
took 874 and 2,730; in a faster hour a build like it took 44 to 60. Each edit comes alone, with its own signature and its own two system calls. In a profile of an earlier
build, clients' sockets and the feed take 39% (over half of it in the kernel), applying 22%, signatures and queues 21%, Raft 6%, the write-ahead log 5% and flushing 3%.

## A full house

60,000 readers follow 100 edits a second, through four relays of two cores each.

| | Limit | Seed 961 |
|---|---|---|
| Visible, p99 | 400 | 197 |
| Retraction hidden, p99 | 1,000 | 196 |
| Saved, p99 | 10 | 3.2 |
| The tool behind its schedule, p99 |  | 0.3 |

## Failover and overload

One run each. Faults that follow each other closely cost more; see [Guarantees](../docs/guarantees.md).

| Workload | | Limit | Measured |
|---|---|---|---|
| `failover.toml` | Slowest edit when the leader is killed | 550 | 163 |
|  | When it is frozen or cut off | 2,000 | 1,101 |
|  | Slowest hiding | 5,000 | 125 |
| `overload/outage.toml` | Visible, p99, from 3 s after a majority returns | 250 | 41.6 |
| `overload/latecomers.toml`† | Slowest server with five queued edits, in a storm | 2,000 | 59.3 |
| `overload/flood.toml`† | Other groups' p99 while one is offered 200,000 a second | 250 | 233 |
|  | Memory of a node, MiB | 2,048 | 532 |
| `overload/thrice.toml`† | Memory at three times capacity, MiB | 1,024 | 478 |

## The peers

    bench/peers/compare.py    # Hearth, each peer and the floor

`bench/peers` sends the same rates to NATS JetStream (`sync_interval: always`), PostgreSQL (a quorum commit) and etcd, on the same cores. The
versions are 2.15.1, 18.6 and 3.5.30.

The peers do less work. They check no signature and no rule, store 300 bytes for each entry, and are written to in batches over a few
connections, where each of Hearth's writers has its own. Their hot group gets none of the storm's entries, and PostgreSQL's readers poll every 20 ms.

## Each interface

Medians on `hearth dev`, with every answer checked, at `15115d2`. The client is a debug build.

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

## Against the baseline

`storm.toml` with seeds 801 to 803, the two commits in turn, on an idle machine of the same kind whose host made it about half as fast. **There, the
storm misses its limits.**

| | `baseline` | `0ba72fe` |
|---|---|---|
| Drained in, s | 61.7, 50.3, 49.1 | 27.3, 26.5, 25.2 |
| Hot group saved, p99 | 179, 265, 185 | 52.0, 52.4, 54.4 |
| Slowest hiding, hot group | 640, 402, 571 | 65, 46, 52 |
| Memory of a node, MiB | 1,405, 1,527, 1,451 | 1,155, 1,151, 1,171 |

## Fifty million entries

One group of 60,000 members, on three nodes with four cores each. The machine was the same, so the files were in the page cache. One run each;
a build ran on other cores during millions 18 to 34 of the first.

    hearth-load run workloads/big-history.toml --keep DIR    # 13 minutes, and 50 GB
    hearth-load run workloads/big-rebuild.toml --keep DIR    # 7 minutes

| | Limit | `05853b3`, seed 961 | `b5f412b`, seed 901 |
|---|---|---|---|
| A cold join, p99 | 500 ms | 5.2 | 7.8 |
| The same with `count = 500000` | | 4.6 | 6.7 |
| The one against the other | 2 times | 1.1 times | 1.2 times |
| An old page with its bodies, p99 | 150 ms | 10.2 | 14.5 |
| A full replay that checks the roots | 30 s | 7.0 | 9.5 |
| Saved, p99, at 1,000 edits a second | 25 ms | 16.3 | 10.0 |
| Memory of a node | 2,048 MiB | 1,551 | 1,585 |
| Disk for each entry, bodies aside | 250 bytes | 186 | 192 |
| The last million's rate, against the first's | 70% | 88%: 163,134 and 185,078 a second | 79%: 111,784 and 142,074 |

Two earlier runs, beside other work that moved a million's rate by a quarter, gave 63% and 67% in the last row.

| `big-rebuild.toml` at `2734c0e`, with other work on 12 cores | Limit | Measured |
|---|---|---|
| Ready after `kill -9` | 5 s | 0.26 s |
| A wiped node is ready, though killed for 2 s on the way | | 35.9 s for 9.3 GB; it kept 1.6 GB at the break |
| Saved, p99, from the wipe on | 50 ms | 17.6 |

After a restart a node reads its 3.3 GB of cached bodies for about 22 s, and meanwhile the slowest write of each second takes about 30 ms.

## Growing

**The worst day at ten times its size collapsed on 1,000 machines, and could not be checked.** The largest run that kept every rule is twice the worst
day, on 38. 24 nodes save 4.9 to 5.6 times as much as three, which misses our limit of 6.

### From 3 to 24 nodes

Each node has a virtual machine of two AMD EPYC cores. Traffic goes through tunnels that take about a third of a busy node's time, and the machines
differ in speed by up to a factor of two. Client links have TLS. The same 24 machines ran as eight clusters of 3, four of 6, two of 12 and one of
24, once each, with one copy of `spread.toml` and one 8-core load machine for every three nodes. Every promise held in all.

    hearth-load run spread.toml --scale --copy N --meet ... --node ... --admin ... --listen ... --workers 7

| Nodes | Live edits a second, best 5 s: median (range) | Times three nodes | Storm, edits a second until drained | Times three nodes |
|---|---|---|---|---|
| 3 | 25,800 (15,500 to 32,800) | 1 | 135,000 (103,000 to 169,000) | 1 |
| 6 | 32,100 (27,200 to 35,200) | 1.2 | 228,000 (181,000 to 260,000) | 1.7 |
| 12 | 68,100 (63,200 to 73,000) | 2.6 | 439,000 (398,000 to 481,000) | 3.3 |
| 24 | 127,000 | 4.9: **missed** | 755,000 | 5.6: **missed** |

The live figure is from a ramp that passes the cluster's limit, so verdicts take seconds there. A cluster goes at the pace of its slowest machine;
against the slowest cluster of three, 24 nodes did 8.2 and 7.3 times as much. These runs are of an earlier build than the release.

### On one machine

One run each, on 20 cores of the AMD EPYC machine, with other work on its other cores. The rows on a restart and on 50 nodes are of an earlier build.

| | Limit | Measured |
|---|---|---|
| 30,000 groups at 10 edits a second, after a restart: a node's CPU | 5% of a core | 2.5 to 3% |
| The same: its memory | 500 MiB | 99 MiB |
| In the 20 s after founding and filling them all in 4 s: CPU | 5%: **missed** | 7.5% |
| The same: peak memory, loading included | 500 MiB: **missed** | 653 MiB |
| 47 nodes join 3, with no groups, and all lead and hold 3 to 5 shards | | 6.3 s |
| A zone of 17 is killed: every shard has a leader | | 0.1 s |
| The same: three replicas again, with `--replace-after 5s` | | 5.1 s |
| The hot group's saved p99 before, while growing to 6 nodes, and while shrinking to 3 | twice the first: **missed** in shrinking | 7.4, 13.9, 24.5 ms |
| Its visible p99 | twice the first | 23, 26, 29 ms |

Every promise held while the hot group's shard moved five times. An idle node of the 50 takes 2.7% of a core.

    hearth-load run workloads/idle-groups.toml --keep kept     # twice; the second run is the restart
    journal/experiments/cluster/fifty-nodes.py target/release/hearth
    journal/experiments/cluster/three-six-three.py target/release/hearth target/release/hearth-load

### Several worst days at once

Ten copies of `worst-day.toml` are 30,000 groups, 4 million members and 1.2 million personal servers. Each copy had three nodes of 8 cores, in three
zones, and three relays of 3 or 4, on the same kind of virtual machines as above, with TLS. One node was killed and started again, and later one zone was
cut off for about 25 s. One run each.

| Machines | Copies | Build | The five promises | A body comes within 5 s |
|---|---|---|---|---|
| 38 | 2 | 355d711 | Held over 8.7 million entries | Held for all 1,440 readers |
| 140 | 4 | 355d711 | Held over 17 million entries; the kill came late, and the cut after the load | **Broken** for 3 of 2,880 readers, by 0.2 s at most. Their machines were saturated. |
| 100 | 10 | An earlier one, whose relays sent the log without bodies | Held over 43 million entries | **Broken** for 1,162 of 7,200 readers |
| 1,000 | 10 | 2b39f9e | **Not checked** | **Not checked** |

The first three were tests, so their delays are not quoted. They missed most of the workload's limits. Nodes of 4 cores did not carry ten copies on an
earlier build, and have not been tried since.

    hearth-load run workloads/worst-day.toml --scale --copy N --meet ... --node ... --relay ... --admin ... --listen ... --workers 91

The last run had 30 nodes, 30 relays, 10 coordinators and 930 load machines of one core. It loaded its groups and histories, and began the day. Links
between nodes began to time out 20 s into the storm, before any fault, and went on doing so. It was stopped 150 s after the load had ended, with no
report, so there are no delays to give. The median node:

| Second | Hearth, cores | Tunnels and the rest, cores | TCP segments sent a second | Of those, sent again |
|---|---|---|---|---|
| 8, before the storm | 1.4 | 1.8 | 62,000 | 0.00% |
| 26 | 3.1 | 2.5 | 137,000 | 0.15% |
| 60 | 2.5 | 3.0 | 149,000 | 8.4% |
| 240, long after the load | 0.6 | 3.4 | 154,000 | 3.9% |

### What would limit the next tenfold

- **Clients that all look for a better server.** In the last run, one that got no answer kept up to 14 attempts open, and 80,000 were returning. We think that
  this kept it from recovering, but have not shown it. A client of over five servers now keeps five at most, which has not been tried at that size.
- **Raft shares the network with clients.** When a node's network loses packets, its links to other nodes fail too.
- **Hot groups that meet.** A group never changes shard, and the balancer takes minutes, so some nodes hold several hot groups while others hold none.
- **First views take two hops.** A returning server asks one node, which fetches nine groups in ten from another.
- **Every node talks to every other.** Batches shrink as nodes are added, a missing body is asked of all of them, and a cluster ends at 256 nodes.
- **Shards are fixed at founding,** 64 by default and 1,024 at most.
- **Node 1 founds every shard,** and holds the whole of a backup that is being restored.
