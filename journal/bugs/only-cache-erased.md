# A move erased the only cache of a shard's texts

These three were **found by** a model testing the operator's tools. Every node ended ready and at rest, and served few or none of the texts.

| Story | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `away-first-node-loses-texts` | The first node of a grown cluster was replaced while it was away, before the others had copied its texts. | Only a replica that was up became a lender. | One that is away does too, unless a node that stays or lends has filled its cache. | `moves::a_dead_replica_that_is_replaced_*` |
| `given-up-drain-loses-texts` | A node was drained while its shards were given up, and then its disk returned. | A lost shard had no lenders. | Its nodes lend it until they are removed. `drain` does not wait for that. | `moves::a_node_lends_a_shard_that_is_given_up_*` |
| `lender-snapshot-erases-cache` | A lender came back after the log had been compacted. | It took a snapshot, which empties the cache. | A lender with no vote takes none, and stops answering. | The simulator's `catalog::a_lender_that_is_far_behind_*` |

A model looking for the same mistake found a fourth. A new leader whose own catalog had yet to hear of the move knew of no lender, and dismissed it. Such a leader now dismisses
nobody. The test is the simulator's `catalog::a_leader_whose_catalog_lags_*`.

A replica that cannot reach a dead peer never pays its debt, so the first fix alone would have kept that peer as a lender for good. A cache now also counts as filled once it is
copied from a filled one. The test is `inheriting::a_dead_node_is_not_waited_for_*`.

- **Cost.** Each copying asks each peer one more question.
- **Undone.** A lender that took no snapshot heard of no retraction, and a voter still emptied its cache. A snapshot now [keeps the cache](../cache-follows-log.md), and lenders take one again.
