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

An edit that took 29 s after a zone was lost did repeat. `overload/lost-zone` ran once with a tenth of its population, an eighth of its storm and a fifth of its live edits, as a release build on two shared cores.
Every promise held, but the slowest live edit took 26.8 s (p99 2.8 s), 20 texts came late, and the tool lagged. No run without the fault was made. We guessed that a client which has been told `busy` waits 8 s
for each dead node that it dials. That was not borne out: in 2,000 simulated tries such a client dialled a living node within 15 s. The cause was [found later](../lost-zone.md), and that guess was half of it.

Two thin lines were tried with a release build and the kernel's shaping.

- **A leader at 30 kB/s,** with eight writers at another node. With runs of 1 or 5 posts it kept its shard for all 45 s, and the slowest run took 1.8 s. With runs of 50 it gave way within 9 s.
- **An emptied node at 2 Mbit/s.** It began its shard's snapshot of 4.1 MB only once, but was ready only after 99 s, with 40,000 short texts to copy. Its line carried 14 MB in and 13 MB out.
  With 10.3 MB and 100,000 posts whose texts no node had, it was not ready after 120 s, and had sent 19 MB. What it sends is [requests for texts](questions-outweigh-texts.md).

Once, on a loaded machine, `status` took 1.7 s. Neither that nor the paired device's 40 s has been seen again, so they are no longer listed as known issues.
