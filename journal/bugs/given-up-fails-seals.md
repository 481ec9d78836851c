# `seals` and `unseal --all` failed while a shard was given up

- **Found by** a model testing the operator's tools.
- **How it showed.** Both commands did their work, and then exited with 1 because the given-up shards had no leader.
- **Cause.** They waited for every shard in the catalog.
- **Fix.** They name the given-up shards that do not answer, and succeed. A command that names a group on such a shard still fails.
- **Test.** `once_dead_shards_are_given_up_foundings_and_backups_go_on_and_keep_their_last_copies` now runs all three.
- **Cost.** One more field in the admin reply, which is optional.
