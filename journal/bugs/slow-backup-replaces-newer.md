# A slow backup replaced a newer one that had ended meanwhile

- **Found by** a model testing the operator's tools (`slow-backup-replaces-newer`).
- **How it showed.** Two runs of `cluster backup` to one file overlapped. The earlier one ended last, and the file lost ten posts that the later one had reported as backed up.
- **Cause.** The older file was read once, before the download, and the new one was renamed over whatever was there afterwards.
- **Fix.** A run notes the file's last hash, which covers all of it, and fails if another file is there at the end. The check and the rename happen under a lock on the folder.
- **Not chosen.** A lock for the whole run would let a hung backup stop all later ones. Comparing the logs again would miss orders that only the newer file has.
- **Test.** `a_backup_that_was_written_meanwhile_is_not_replaced`.
- **Cost.** Of two runs that overlap, the one that ends last fails, even if it was the newer. In a folder that another process keeps locked, a run waits 10 s, and then checks and renames without the lock.
