# The backup that follows wrote over the backup that it had set aside

- **Found by** a model testing the operator's tools (`set-aside-overwritten`).
- **How it showed.** After a restore, a shard that had groups in the backup was empty. The next group went to that shard, and its log was written over `epoch-1/shard-N/log-0`. `restore` then refused all of `epoch-1`.
- **Cause.** A backup is set aside by hard links. A mirror protected only the logs that its own copies name. With no copy left, it took the newest log for an unfinished transfer, and wrote from where the new log stopped fitting.
- **Fix.** A mirror with no copy starts a new file if the newest log is longer than the one that is to come. One that is not longer is only added to.
- **Not chosen.** Removing the log when the copy is dropped leaves a gap at a crash, and does not help folders that are in that state already. Counting a file's links fails on file systems that always say one.
- **Test.** `a_log_that_was_set_aside_is_not_written_over_once_its_shard_has_no_copy`.
- **Cost.** A shard's first copy starts again if it is interrupted, and the next source's log is shorter than what had come.
