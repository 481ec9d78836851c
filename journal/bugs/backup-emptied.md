# The backup that follows reported health that was not on its disk

- **Found by:** a model testing the operator's tools.
- **How it showed:** With its folder emptied, it reported a lag of seconds.
- **Cause:** It believed its memory.
- **Fix:** Each look compares every file's inode, size and time of change with those noted when it was written.
- **Test:** `whatever_is_done_to_its_files_while_it_runs_is_reported_and_mended`.
- **Cost:** A look at each file in each round.
- **More:** [following-backup](../following-backup.md) has the options that lost, and the wrong guesses.
