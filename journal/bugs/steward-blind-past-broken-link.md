# One broken link of the catalog's leader stopped a drain

- **Found by** a model testing the fix of [move-that-cannot-arrive](move-that-cannot-arrive.md).
- **How it showed.** All six nodes ran and every group saved edits, but the drain of a sound node never ended.
- **Cause.** The census asked each node only over the asker's own link, so the far node's shards seemed to have no leader.
- **A wrong guess.** Asking by way of a third node is not enough. The far node hears no change of the catalog either, so the shards that it leads would never learn of their moves.
- **Fix.** The census asks by way of a third, and so knows of the cut. A shard's lead then goes to a voter that reaches all whom it must feed. Those are its newcomers, and for the catalog every node.
- **Tests.** `a_drain_ends_though_the_catalogs_leader_cannot_reach_a_shards` and `a_leader_that_cannot_reach_the_only_newcomer_gives_way_to_one_that_can`.
- **Cost.** Moves wait ten seconds for a cut to be believed. A node that no voter of the catalog reaches still counts as away.
