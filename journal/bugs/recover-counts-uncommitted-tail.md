# `recover` took a deposed leader's tail for what a backup had

- **Found by** a model reading the project's records.
- **How it showed.** In the simulator, the survivor was a leader that had been cut off and had logged 30 commands alone. The plan did not fall short of an index that the others had committed since, so nobody would have been asked.
- **Cause.** `falls_short` compared the log's last index with the backup's.
- **Fix.** It compares what is known to be committed. A tail counts only where a noted term shows it to be the same. A copy from before the shard's last recovery never counts for a backup from after it.
- **Test.** `a_deposed_leaders_tail_does_not_pass_for_what_a_backup_has`.
- **Cost.** A survivor that has the backup's last items, but never heard that they were committed, causes a needless question.
