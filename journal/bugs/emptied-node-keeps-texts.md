# A node that lost its log and state kept the texts of shards that moved away

- **Found by:** a model testing the fix that keeps a cache through a snapshot. It is older than that fix.
- **How it showed:** A node lost `wal` and `state` but not `bodies`, and returned after its shards were replaced. Texts that were retracted later stayed in its files. They were not served.
- **Cause:** A cache was given up only where there was a replica, leftover state or an `unsifted` mark. Such a node had none of them.
- **Fix:** At the start, every cache whose shard has no log here is put in doubt, as after a snapshot. It is erased once a confirmed catalog says that the node neither holds nor lends the shard.
  Otherwise it is kept, since it may be the only one, and is sifted when the replica has caught up. Its `filled` mark goes too, so an erased cache never counts as a full one.
- **Tests:** `sifting::a_node_with_no_log_or_state_erases_*` and `a_replica_that_has_lost_its_log_and_state_keeps_the_only_cache`. Two more lose only one of the folders.
- **Cost:** Such a node gives no text from its own cache until it has caught up.
- **Not chosen:** Marking each cache that has no state, which was the first idea. A young shard has a whole log and no state yet, and would have stopped counting as filled at each restart.
