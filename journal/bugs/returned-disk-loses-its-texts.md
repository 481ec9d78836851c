# With one replica, a disk that was brought back as `recover` advised was taken for old

- **Found by** a model testing the operator's tools.
- **How it showed.** A node ran on an empty folder during a `recover`, which found no copy of its shards. Its own disk then came back whole, but those shards did not resume, and a second `recover` erased their texts.
- **Cause.** At each new epoch a node forgot where its other folders had been left off.
- **Fix.** It remembers that until every shard has a leader. Only the shards that a recovery went on with count as lost to those folders.
- **Test.** `a_disk_that_returns_after_a_recovery_found_no_copy_of_its_shard_goes_on`.
- **Cost.** None.
