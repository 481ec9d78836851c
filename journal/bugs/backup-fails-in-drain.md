# A backup failed if a shard moved while it waited

- **Found by** a model that checked a record of clients' requests (`backup-fails-in-drain`).
- **How it showed.** With one replica and every node ready, a backup that met a drain failed after 20 s, and advised giving up a healthy shard.
- **Cause.** It read a shard's replicas once. A replica that had left also waited 9 s for a checkpoint that could not come.
- **Fix.** Each attempt reads the replicas again, adds the shard's leader, and asks the one that was asked longest ago. A replica stops waiting once it no longer answers for the shard.
- **Test.** `a_backup_follows_a_shard_that_moves_while_it_waits_for_a_checkpoint`.
- **Cost.** None.
