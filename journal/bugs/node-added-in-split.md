# A node that joined during a split let a revocation be acknowledged that the far side lacked

- **Found by** a model, from what [an earlier fix](split-misses-revocation.md) had left. 0.3.0 has it.
- **How it showed.** Five nodes split, two against three. A sixth joined the two, and a revocation was acknowledged on three of six. The far side, three of the five that it knew, went on serving the revoked device.
- **Cause.** Each side counted the nodes that it knew of, and nothing made the two sets meet.
- **Fix.** A revocation needs half of the nodes both with and without the newest. No node joins while those out of reach are a majority of either set. The first covers a split that comes just as a node joins, and the second keeps the far side from falling further behind.
- **Not chosen.** Recording in the catalog which newcomers half of the others have heard of would be exact and refuse no join, but needs a new field and a step of the steward's. Counting nodes that have never started as out of reach would stop an operator who joins many nodes and then starts them.
- **The first fix took a node with no folder in the catalog for one that had never started.** But a node claims its folder only once all its shards answer, and serves before that. CI's test cut three such nodes off just after the founding, and the join was let through, as it was in one of 48 runs on two crowded cores. A node now counts if it holds any shard, too.
- **Tests.** `lagging::no_node_joins_while_most_may_be_going_on_across_a_split`, and `a_newcomer_makes_no_half_against_a_majority_that_has_not_heard_of_it`. The catalog's `a_node_with_shards_may_have_started_though_it_has_claimed_no_folder` has the second case.
- **Cost.** With most nodes dead, the operator must remove some before adding any. With an even number of nodes, an exact half that includes the newest acknowledges no revocation.
- **Left.** A removal is not checked, since it is the only remedy when most nodes are drained and switched off. Two joins in the moment before a split, of which the far side hears neither, are not covered. Nor is a newcomer with no shards that is cut off between its first contact and its claim.
