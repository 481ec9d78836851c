# A sync succeeded though another of the same file had just been told of a failure

- **Found by** [reading](../checking-sends-and-texts.md#what-is-left).
- **Cause.** Linux reports a failed write to only one sync. Cutting off a file's tail has a sync of its own, which put the file in doubt and counted no loss. `Shelf::persist` then succeeded, and the journal let go of the texts.
- **Fix.** `persist` fails if a file is in doubt after its sync.
- **Test.** `a_sync_fails_if_another_of_the_same_file_was_told_of_the_failure`, which failed before.
