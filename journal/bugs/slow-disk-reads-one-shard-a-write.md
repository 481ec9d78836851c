# A restarted node read one shard's items with each write

- **Found by:** a model that restarted a node with syncs of 300 ms, after the [rounds](../rounds-of-checkpoints.md) were in.
- **How it showed:** The node took about 40 s to be ready after an absence of 4 s, and its shards caught up in the order of their numbers.
- **Cause:** Reads of the write-ahead log share a job with its writes. Each read for the machine was counted as 1 MiB, which was all the room of a job, though the machine takes only the items up to the next checkpoint.
- **Fix:** Such a read asks for only those items. A job takes eight reads for each 10 ms that its sync usually takes. The node was then ready after about 22 s.
- **Test:** `a_node_that_restarts_on_a_slow_disk_reads_many_shards_items_with_each_write`.
- **Cost:** On a slow disk whose log is not in memory, a write may wait for more reads.
