# Does throughput grow with machines?

## The question

With nodes as processes on one machine, an edit's cost hardly grows with the cluster. But 24 nodes and their load need over a hundred cores, and loopback has no price for a packet.
So only separate machines can say whether 6, 12 and 24 nodes save 1.8, 3.5 and 7 times what three do. Release 0.1.0 [reached 4.9 and 5.6](performance-0.1.0.md) at 24, for live edits and for a storm.

The smallest cluster that answers it has 24 nodes of two cores, and a load machine for every three. Machines differ in speed, so the same ones run as eight clusters of 3, four of 6, two of 12 and one of 24.

## The answer: it grows, but not at a low delay

[Another page](performance-before-0.2.0.md#more-nodes) has the method and the rates. Every limit is missed. The storm's rate grew 4.2 times at 24 nodes, and the rate within 100 ms did not grow at all.

**An edit costs about the same at every size.** These are from the fourth second of the gentle ramp, in one cluster of each size:

| Nodes | Edits | Packets sent for each | Commands for each | Nodes' CPU for each, µs |
|---|---|---|---|---|
| 3 | 2,547 | 5.1 | 0.88 | 588 |
| 6 | 5,236 | 6.5 | 0.91 | 674 |
| 12 | 10,259 | 6.2 | 0.91 | 663 |
| 24 | 20,847 | 6.3 | 0.90 | 652 |

**The slowest machine seems to set the p99.** In the gentle run of 24, one node lost 48% of its time to its host, two lost 25%, and most about 9%. At the lowest rate most copies had a median of 12 ms, and all had a p99 of 117 to 162.
The cluster of three that held that node never got under 100 ms either. Any one of 24 nodes touches more than 1% of the edits, so a p99 is that of the worst node. We did not split the samples by node, so this is inferred.
One load machine lost 53% too, but the other copies were late without it.

Placement gives each node as many shards, leaders and clients as any other, and a leader gives way only from a round trip of 0.4 s. So nothing moves work off a node that is merely half as fast.
The storm's figure may have the same cause, since it counts until the last edit.

**Thin load does not batch.** Nine live edits in ten were a command of their own. Three nodes saved 29,000 a second once queues were seconds long, and only 7,000 within 100 ms.

| Next, in order | Why |
|---|---|
| Move leaders and clients off a node whose edits are much later than its neighbours' | It sets the p99, and a follower need not be waited for. |
| One command for all that a leader gets for a shard in one tick, or fewer shards for each node | A command is the unit of cost. |

Our first ramp began at 4,000 edits a second for three nodes. Most larger clusters were over 100 ms in its first second, so it could not answer the question, and we added the gentle one. All of this took 22 core-hours.
