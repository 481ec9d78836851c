# Does throughput grow with machines?

## The question

With nodes as processes on one machine, an edit's cost hardly grows with the cluster. But 24 nodes and their load need over a hundred cores, and loopback has no price for a packet.
So only separate machines can say whether 6, 12 and 24 nodes save 1.8, 3.5 and 7 times what three do. Release 0.1.0 [reached 4.9 and 5.6](performance-0.1.0.md) at 24, for live edits and for a storm.

The smallest cluster that answers it has 24 nodes of two cores, and a load machine for every three. Machines differ in speed, so the same ones run as eight clusters of 3, four of 6, two of 12 and one of 24.
