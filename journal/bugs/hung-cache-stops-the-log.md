# A hung disk of texts or attachments stopped the log

- **Found by:** a model testing the nodes, in two ways.
- **How it showed:** A node's disk of attachments hung, and a shard then moved away. Or its disk of texts hung, and it was asked for a file of a shard that it had never held. It applied nothing more in any shard, so writes stopped when one other node died.
- **Cause:** Opening, leaving and replacing a shard's cache used the disk, on an apply thread or under a lock that one needs. Only a comment forbade that.
- **Fix:** [The hooks see only memory](../caches-off-the-apply-threads.md).
- **Tests:** `a_shard_that_leaves_a_node_whose_attachments_hang_stops_no_other` and `an_abandoned_shelf_has_and_takes_nothing_until_its_files_are_given_up`. Opening has no test of its own, since it can no longer fail or be given a folder to read.
- **Cost:** A shard's files are given up a moment after it leaves, and not before. A start opens the marks of every shard that has any.
