# A node that was made a replica again was ready with an empty cache

- **Found by:** a model reading the code.
- **How it showed:** A cluster went from three replicas to one and back, while a node was away. That node then answered `/ready` with none of the 100 texts that had been saved meanwhile.
- **Cause:** It had stayed a lender, so it kept its cache and the mark that this was filled. That mark assumes that every later text is on a majority of replicas which this node is one of.
- **Fix:** The marks keep the last version of the shard's placement that named the node. If the next such version does not follow it directly, the cache must be filled anew.
- **Test:** `a_node_that_is_a_replica_again_is_ready_only_with_the_texts_that_were_saved_without_it`.
- **Cost:** A node that was away for a whole move of a shard makes one round of mending before it is ready.
- **Not chosen:** Clearing the mark when a node sees itself as a lender. One that is away never sees that.
