# A backup during a drain marked sound shards as damaged

- **Found by** a model that checked a record of clients' requests (`backup-damages-moved-shard`).
- **How it showed.** A drained node logged that it could not read the shards that it had given away. When it got them back, it threw those replicas away as damaged.
- **Cause.** A backup asked for a snapshot of a shard that had left. The empty state in its place has no log file, and that was remembered as a flaw.
- **Fix.** `Machine::snapshot` gives nothing for a shard with no flush.
- **Elsewhere.** Readers, listings and comparisons also reach that empty state. They find no rows, and so never open the log. The scrub skips a shard at index 0.
- **Test.** `asking_for_a_shard_that_has_left_the_node_gives_it_no_flaw`.
- **Cost.** None.
