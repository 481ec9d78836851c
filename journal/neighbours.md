# A node's neighbours do not grow with the cluster

## The problem

An idle node sent 281 packets a second in a cluster of 12, and 1,914 in one of 100. Every leader told every node of every shard ten times a second, and that stream was also how a node knew that a peer was frozen.
Slowing it would not have been enough. The founding spread each shard's replicas over the whole cluster, so a node's few shards already tied it to many others.

## Options

| Design | Finding |
|---|---|
| Gossip who leads | Not built. A node must know whether *it* reaches the leader, which hearsay does not say. |
| Ping a stranger whenever someone asks whether it is heard | Not built. It is a second detector beside that of consensus, and a line of 600 ms would look silent at every first question. |
| Quick heartbeats on any link that has lately carried a request | Not built. Twenty edits a second on each node would keep most links warm. |
| Doubt any peer whose reply takes 100 ms | Built, and removed. With writers on twelve nodes, the number of near peers never fell. We put that down to the question whether texts are synced, which waits seconds for its answer on purpose. |
| **Two nodes are near while either needs the other, and only those who act on silence raise a doubt** | Chosen. |

A node needs its shards' other holders, the catalog's leader, the holders of any shard whose leader it does not know, and any peer that is doubted or overdue. Each packet says so, which spares the two ends agreeing on a catalog.
A node that follows no leader needs everyone. Without that, a node that is cut off would believe in far leaders for ten seconds, and keep its clients.

Clusters of up to eleven nodes behave as before. The simulator lowers that to three, so that its usual seeds have far peers. We also ran 191 tests of links, revocations, orders, moves and recovery once with that setting, and all passed.

**What it costs.** A broken link to a far leader shows within 1.2 s of a doubt, or within eleven seconds if nobody uses it. It took one. A far peer's memory of how far a node has got is up to 8 s old, so it is a poorer witness against a disk that is
rolled back by less. The replicas that took the acknowledgments remember as before. A node that passes an order on to a far one first sounds it out for half a second, or one frozen node would cost it the others' answers.

## Placement

A cluster is founded in cells of as few nodes as the zones allow, which is usually three. Old logs replay their founding through the same function, so the number of cells is in a new kind of change, and one cell gives the old placement.
The balancer prefers moves that take no node past ten neighbours. In its model, 24 nodes that doubled and then lost three had eleven at most.

## Counts

These are TCP segments between nodes, from `experiments/neighbours/costs.py`, with four shards for each node and one run each. The old figures are from a release build and the new ones from a debug build, so CPU times are not compared.

| Nodes | 12, before | 100, before | 12 | 48 | 100 | 100 over 12 |
|---|---|---|---|---|---|---|
| An idle node, a second | 281 | 1,914 | 94 | 112 | 140 | 1.49 |
| An edit | 12 | | 14 | 15 | 15 | 1.08 |
| A founding | 61 | 597 | 64 | 213 | 324 | 5.1 |
| A missing body | 47 | | 51 | 176 | 414 | 8.1 |
| A revocation | 29 | 579 | 29 | 95 | 292 | 10 |

The old 100 nodes filled their ten cores while idle. So their idle figure is too low, the others are blurred, and the run did not finish. The goal was 1.5 times for the first four rows, which the first only just meets.
For a revocation it was the growth of the shards, which is 6.3 times here.

**Not built.** A founding reaches every node because each follows the catalog. Far learners could take it in batches, if the node that asked were told at once. A missing body needs a directory of where holders are connected.
That saves the broadcast only if its "nowhere" can be trusted, so it needs repair after lost messages and restarts. Paces are still broadcast, and a link that follows a group is still pinged ten times a second.

**A start is still all to all.** On six cores, 100 debug nodes never became ready in five minutes, and logged 6,000 freezes. On twelve they were at rest in 8 s. Our reading is that a late peer is needed, so starved nodes stay near each other, at the
old cost. That is bounded, but it is slowness making work.

## Throughput

A shortened `spread` ran on twelve nodes of one core, with data in memory, once each. Live edits rose from 6,000 to 66,000 a second, and a storm followed. The build still had the doubt after 100 ms, and far heartbeats every 5 s.

| | Consensus thread at 18,000 a second, µs an edit | All threads then | Last rate before p99 passed 100 ms | Commands an edit, at 43,000 | Drain, s |
|---|---|---|---|---|---|
| One cell, all near, 120 shards | 220 | 507 | 39,000 | 0.82 | 2.5 |
| Cells and neighbours | 175 | 446 | 39,000 | 0.85 | 2.8 |
| The same with 24 shards | 164 | 424 | 33,000, and at most 134 ms up to 62,000 | 0.45 | 3.2 |
| Three nodes, 64 shards, a quarter of the load | 151 | 475 | 8,000 | 0.83 | 3.3 |

We had guessed that cells would raise the ceiling, since appends go to two peers and not eleven. They did not, and past the ceiling p99 was worse (990 ms against 595). Cells and heartbeats were not timed apart.
The cost is in commands: each gate makes its own for each shard, so most hold one edit. [Separate machines](more-machines.md) showed the same.

## Hot shards

Load was the median of five minutes, so that a storm moves nothing. Counting only live edits lets fifteen seconds do, and the smaller of two hot shards now leaves after about nine. Evening out still goes by the slow figure and would send it
back, so it may move a hot shard only to a cooler node. A move must take a quarter off the load, so a cluster that is hot everywhere stays still. We did not measure saved p99 during such a move.
[Passing leads](hot-shards.md) has since replaced these copies.

A relay does not yet shed readers. It could send a few `#slow`, which leaves no gap, but it must first learn that another relay has room. When all are full, as on the worst day, moves only add handshakes.

## Faults

The simulator passed 500 seeds on 15 nodes, half with first packets up to 3 s late, and one such seed on 300 nodes. That one took over ten minutes for 25 simulated seconds.

`overload/lost-zone` ran once, as a debug build that shared twelve cores with the tool. Four of twelve nodes vanished for 25 s in the storm. Every promise held, the storm drained in 60 s, and the slowest retraction was hidden in 2 s.
But the hot group's slowest edit took 29 s (p99 1.5 s), and most newcomers got no view in their 5 s. Clients know no zones and may dial one dead node after another. We did not trace it.

## What a review found

It only read the code. Orders, revocations and freshness rest on leases from a shard's own voters, and those did not change. Two things are weaker with twelve nodes or more:

- A frozen far node counts as heard for up to 9 s, unless something doubts it. That costs only time.
- A far node's memory of how far another's disk has got is up to 8 s old. So the loss of a disk's last seconds is caught only by that node's neighbours, where any node could catch it before.
