# A node with a slow disk fell behind for ever

- **Found by:** a model that looked for the cause of the unexplained run in `checking-0.3.0.md`.
- **How it showed:** Three nodes with 64 shards took 30 posts a second. With syncs of 50 ms on one node, nothing was saved for over 90 s after another died. At 25 ms on all, a restarted node never became ready. At 50 ms, an emptied node had a few shards after three minutes.
- **Cause:** Every checkpoint had three syncs of its own, on one thread, and applying waited for it. Each chunk of a snapshot waited behind all shards' checkpoints, and had syncs of its own too.
- **Fix:** [Rounds](../rounds-of-checkpoints.md). The simulator's slow disks now also slow the machine's syncs. They had slowed only the write-ahead log, which is why it never found this.
- **Tests:** `slow_disks.rs` among the simulator's stories, and `rounds.rs` among the machine's tests.
- **Cost:** On a slow disk, small writes are made twice, redo files take up to about 200 MiB, and proofs and backups are up to two seconds older. A start reads the redo files. Replicas' newest layers may differ, so a bad block in one is more often made again from rows than copied.
