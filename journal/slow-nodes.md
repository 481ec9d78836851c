# Fewer leads for a slow node

## The problem

Borrowed machines differ twofold, and lose up to half of their time to their hosts. Each got as many shards to lead as any other, so [the slowest set the p99](more-machines.md). A shard does not wait for a slow follower, but always for its leader.

## How to tell

| Measure | Finding |
|---|---|
| How late a node's edits are, or how busy its cores | Not built. Both fall when work moves off, so it would move back. |
| A small benchmark on a timer | Not built. It costs idle nodes a wake-up, and is not the real work. |
| The wall time of deciding the same commands, against the shard's other replicas | Built, and replaced. On crowded cores, equal nodes read as 0.6 and 3.2 times each other for ten seconds on end, since a node's own threads interrupt it. |
| **The processor time of those commands, stretched by the share that the host steals** | Chosen. Equal nodes on a busy machine read between 0.76 and 1.39, and mostly within a tenth of 1. |

So a node is slow from 1.6. That takes eight samples of ten, and it is undone only by three quarters of 180. The figure is in the catalog, so that every node agrees on whether the cluster is at rest, and a new leader of the catalog does not begin again.
A neighbour process on the same machine does not show in it, and neither does a smaller number of cores.

## What moves

Only leads move, which copies nothing. The balancer evens out each node's leads times its slowness, plus what its replicas cost it beyond the usual. We took leading to cost as much as all of a node's following, without measuring it.
That leaves a node that is twice as slow with about a quarter of its leads. A hot shard's lead goes by its live edits, and so also leaves a node that leads another hot one. Relays are told of no slow follower while there is a quicker one, or the node that leads nothing would serve half of the feeds.

## Measured

Three nodes of one core took 1,200 edits a second in 100 groups. Each row is one run.

| Node 2 | Read as | What happened |
|---|---|---|
| A debug build | 1.1 to 1.45 | Nothing moved. |
| A made-up `/proc/stat`, which says that half is stolen | 2.0 to 2.5 | It was rated after 10 s, and 19 leads moved within the next second. Its commands fell from 297 a second to 77, and nothing moved again in 34 s. The slowest edit during the move took 56 ms. |

Eight seconds later that run had edits of 12 s. All three nodes' syncs fell from 200 a second to about 8 at once, so we put that down to the disk that they shared with other work.

**The gain is not measured.** That node was not really slow, and we had no machine that was. The model's tests show the same for 3, 9 and 30 nodes.
