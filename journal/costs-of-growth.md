# What a node pays for the size of its cluster

## The goal

An edit's and an idle node's packets and processor time should be within 1.5 times at 100 nodes of what they are at 12. [Neighbours](neighbours.md) had counted packets only, in a debug build.
`bench/growth.py` now runs each size under the load tool, with the usual ten shards for each node, and counts both.

## Measured

These are single runs of release builds on four cores of a crowded machine. Packets include the clients' and TCP's acknowledgments. Five edits a second for each node batch nothing, so an edit costs far more here than under load.

| Build | Nodes | Idle packets a second | Idle, % of a core | The busiest node's | Packets for an edit | µs for an edit |
|---|---|---|---|---|---|---|
| Before | 12 | 100, 99 | 3.2, 3.8 | 6.4, 7.4 | 30.9, 29.6 | 8,000, 11,600 |
| Before | 48 | 123 | 4.7 | 13.6 | 30.7 | 5,400 |
| After | 12 | 98 | 3.0 | 6.3 | 30.5 | 7,500 |
| After | 48 | 125 | 3.6 | 14.9 | 30.9 | 5,900 |

Another run of 48 before the changes filled its cores while the machine was busier, and failed on late texts. The same build's times differ by up to half between runs, so only the packets are firm.

**The goal is not shown.** At 48 nodes all four figures are within 1.3 times those at 12. But 100 nodes did not start on four cores in three minutes. Idle packets grow by 0.75 for each node, which would make 1.7 times at 100.
That growth is the far heartbeats, which are also how a node learns that its disk has gone back in time, so we did not slow them.

## What was changed

A profile of 48 idle nodes, and reading, found these. They were not timed apart.

| Work | Now |
|---|---|
| Each poll of consensus went through all peers about eight times, and each replica's step did so again to see whether one had halted it. | It looks at the *active* ones: those that are near, owed a packet or on a timer. Ailing peers have a list of their own. |
| Neighbours were worked out from every shard ten times a second. | That is done when a route, voter or placement changes, and once a second. |
| Each flush of waiting parcels, and each question whether the network is strained, locked every link. | Only the links that have such parcels, and the near ones |
| Each link had a timer of its own for keep-alives. | They all fall due together. The consensus thread of one of 48 nodes woke 114 times a second, where it had 163. |
| Leases and keys went through all peers up to ten times a second. | They do so after a link has opened, until all have answered. |
| An eighth of an idle node's time went on listing the folders of empty shelves. | A shelf with no file is not listed. |
| A missing body was sought on every node. | [Five are asked.](whereabouts.md) This load has too few of those to show it. |

## What still grows

- **The catalog's leader** is near to every node, and asks each how it stands every second. It pays about 0.25% of a core for each. Its learners could be far, but a node takes that leader's heartbeats as its sign of not being cut off, and the leader feeds only those that it hears.
- **A start.** 48 nodes took 20 to 25 s to be at rest on four cores, and 12 took one. We had blamed node 1, which founds every shard, but it used only 8 of the 97 s of processor time. Until a shard has a leader its holders are needed,
  so all nodes are near each other, and starved nodes stay so. Node 1 does keep an empty store of texts for each shard until it restarts.
  To let each shard's first leader found it, the catalog would have to record that replica's identity first, so that a lost disk cannot found it again. That was not built.
- [Foundings, revocations and paces](whereabouts.md#what-still-reaches-every-node) reach every node.
