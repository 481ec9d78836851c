# A replica that only heard of an eviction never fetched the text back

- **Found by:** a model reading the code.
- **How it showed:** A shard moved from a full node to one with room. The evicted texts stayed on no node, though their owners were online.
- **Cause:** A shelf forgot its notes of evictions only if its own count of them had risen, and notes taken from others are not counted. Also, only memory said that the owners were to be asked, so a restart ended that.
- **Fix:** Any shelf with room forgets its notes, wherever they came from. One that has ever had a note asks the owners about its holes, also after a restart.
- **Test:** `so_it_is_by_a_replica_that_only_heard_of_the_eviction_and_has_restarted_since`.
- **Cost:** Such a replica counts evicted texts among its holes. The test of a move after evictions expected otherwise. It now runs for a small node as well, and demands the exact number for each.
