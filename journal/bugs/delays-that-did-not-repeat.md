# Delays that were seen once, and did not repeat

Models testing the nodes saw each of these once or twice. They were tried again on real processes, with a debug build on four cores that several stories shared.

| What was seen | What was tried | What came of it |
|---|---|---|
| A starved cluster did not recover within a minute. | Five nodes were frozen for all but 20 ms at a time, in spells of up to 1, 3 and 8 s. | Every shard saved and every node was ready 0.1 to 0.3 s after that ended. |
| 100 nodes on six cores never became ready. | 50 nodes started together on three cores. | All were ready in 10 s. Links grow with the square, so this does not rule it out for 100. |
| With dead shards among 13 nodes, posts to sound groups waited 12 s. | Two of 13 were killed or frozen, and a client flooded the six dead shards. | The slowest post took 0.1 s in five runs. In one more, which shared its cores with three other stories, a socket of the script timed out. Its cause was not kept. |
| A single node took 27 s to resume after its disk was freed. | Its disk was full for 5, 20 and 45 s. | It saved within 0.1 s, and a waiting post within 3.4 s. |
| Servers that returned over a long line took a minute while two of five nodes were away. | 16 returned over a round trip of 600 ms, with two nodes frozen and no other traffic. | All had fresh views within 2.8 s. |
| A join waited 86 s after a disaster. | Its seed, 71164, of the checker's `aftermath` | It held. |
| A paired device with 400 groups took over 40 s. | Its story | Its posts waited at most 2.9 s. |

An edit that took 29 s after a zone was lost was not tried again, since that workload needs twelve cores. Nor was a slow snapshot at 2 Mbit/s.
