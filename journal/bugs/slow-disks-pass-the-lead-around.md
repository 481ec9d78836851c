# Nodes whose disks were all slow passed the lead round and round

- **Found by:** a model that started 28 clusters on one swamped disk. Two of them were not ready after a minute, and logged "the disk is stalled; passing on this node's shards" throughout.
- **How it showed:** With 1.2 s added to every sync on all three nodes, a load of ten edits a second saved nothing for the minute that this lasted. In the simulator, syncs of 6 s gave 31 to 43 terms in the time of 60 syncs.
- **Cause:** A node is unfit only while one write has taken 1.2 s. Between two writes it looks fit, so the leader handed over to a peer that was just as slow, which handed back. With one node dead, the leader also gave way
  whenever its own write took three seconds.
- **Fix:** A leader that is only slow does not hand over to a peer that has just been stalled too. It also allows twice the time of its last write before it counts as stuck.
  A first attempt asked for a rested peer, which delayed a true failover and failed its test. We did not make a slow node unfit for longer, since surveys and the balancer would then pass it over.
- **Test:** `nodes_whose_disks_are_all_very_slow_do_not_pass_the_lead_round_and_round` allows 15 terms.
- **Cost:** A leader whose disk stalls keeps its shards for up to 8 s, if every successor has stalled within the last 15 s. Shards return to a node 15 s after its stall, where they did after 2 s.
