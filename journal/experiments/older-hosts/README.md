# A test of a shard that is given up

`given-up-shard-test.patch` applies with `git am`. It compiles, but has not been run.
It adds a test on real processes: a post to a shard that is given up is `lost`, stays so through a restart, and is saved when the shard returns.
