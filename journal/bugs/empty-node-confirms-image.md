# A node on an empty folder confirmed an image

- **Found by** a model testing the operator's tools (`empty-node-confirms-image`).
- **How it showed.** After a power cut one machine came back from an image, and the shard rightly waited for the third node. The operator started that on an empty folder, as the manual advised, and a saved number was given again.
- **Cause.** The survey needed an answer from every node, but not one that knew anything.
- **Fix.** A node stores that it has rebooted until it is confirmed, and says so in its claim. A shard that needs such a claim waits for an empty node as for an absent one, and names it. `cluster go-on` excuses either.
- **Tests.** `a_node_on_an_empty_folder_confirms_no_rebooted_one` and `rebooted_nodes_go_on_beside_an_empty_one_on_the_operators_word`.
- **Cost.** A power cut that also destroys a disk needs `go-on` once that disk is replaced. The operator of the simulator's random runs now gives that word, for empty nodes only.
- **What failed.** At first a log that was set aside for damage counted as empty, so a power cut with one bad frame needed the operator. No other disk can be brought back in that case, so it still goes on by itself.
- **Left.** Of three nodes, one with a damaged log and one from an image are a majority that has lost data, and nothing may show the image.
