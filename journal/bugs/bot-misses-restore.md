# A bot could not tell that numbers were given again

- **Found by:** a model testing restores.
- **How it showed:** A bot that was down during a restore went on from its last `seq`, and skipped entries of the new log.
- **Cause:** Nothing in `follow`, `read` or `status` named the epoch.
- **Fix:** Whatever is read from a group has `epoch` beside `seq`.
- **Test:** `a_backup_of_a_running_cluster_is_restored_and_nothing_retracted_returns`.
- **Cost:** None.
