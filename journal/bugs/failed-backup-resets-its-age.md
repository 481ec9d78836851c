# A backup that failed counted as made

- **Found by:** a model that tested personal servers.
- **How it showed:** `hearth backup` failed on a full disk, and `backup_age_seconds` went to 0 all the same.
- **Cause:** The server noted a backup once it had handed the last bytes to a socket.
- **Fix:** The command calls `note-backup` once its file is durable, and nothing else sets the metric.
- **Tests:** `the_metrics_tell_of_the_host_the_outbox_and_the_last_backup`.
- **Cost:** A program that calls `back-up` itself must make that call too, or the metric says that there is no backup.
