# A node that was low on disk stopped every drain

- **Found by** a model testing the core under faults.
- **How it showed.** One node of three had 200 MiB free. The operator joined a larger one and drained the small one, which kept 4 of its 9 shards for good. Drains of sound nodes stopped too.
- **Cause.** A node with a full disk takes no commands, not even the catalog's, but still answers the census. Moves wait until each replica has heard of them, so all its shards stayed unsettled.
- **Fix.** A node that is behind and has heard of no move for 10 s is not waited for, whatever holds it up. Its caches then count for nothing, like those of a node that is away, so a lender that may have the only one stays.
- **Tests.** `dropping::a_node_that_is_low_on_disk_is_drained`, which needs the right to mount, and `census::tests::a_node_is_stuck_only_*`. No test has a disk that hangs.
- **Cost.** None for edits. Such a drain takes up to 10 s longer than another.
- **Left.** With four nodes and three replicas, a sound node cannot be drained while another is low on disk, since a shard that is on the three sound ones has nowhere to go. With five it is drained.
