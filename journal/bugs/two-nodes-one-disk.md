# Two nodes kept one copy, and a dead shard blocked the rest

- **Found by** a model testing the replicated log on real processes (`two-nodes-one-disk`).
- **How it showed.** One disk of two was lost, and half the groups with it. No backup could then be taken of the others, and every second new group stayed pending.
- **Cause.** Two nodes got one replica without being asked. Nothing told the catalog that a shard was dead.
- **Fix.** `init` and `restore` refuse two nodes without `--replicas 1`. `hearth cluster give-up` marks dead shards in the catalog. They get no new groups, and both kinds of
  backup go on without them and keep their last copies. With one copy, nothing can bring the lost groups back but a backup.
- **Tests.** `init_says_when_there_is_one_replica_and_refuses_two_nodes_unless_that_is_asked_for`, and
  `once_dead_shards_are_given_up_foundings_and_backups_go_on_and_keep_their_last_copies`.
- **Cost.** A script that makes two nodes needs the option.
- **Left.** A founding that the catalog had already sent to the dead shard stays pending. A shard that returns is backed up again, but gets no new groups.
