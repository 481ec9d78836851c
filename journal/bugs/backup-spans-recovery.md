# A backup that spanned a recovery mixed two histories

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** The cluster was recovered while `cluster backup` was running. The command succeeded, with shards from before the recovery under the catalog from after it.
- **Cause:** It compared only the number of shards between its start and its end.
- **Fix:** It compares the epoch too, and fails. The older file stays.
- **Test:** `a_backup_that_spans_a_recovery_fails`, which tests the comparison alone.
