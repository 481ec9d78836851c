# A backup that could not be noted only warned

- **Found by:** a model reading the project's own records.
- **How it showed:** `hearth cluster backup` exited 0 though it could write its note nowhere. A later `recover` would not have known that the backup had more, and would not have asked.
- **Cause:** The error was printed as a warning.
- **Fix:** The command keeps the file, and fails.
- **Test:** `a_backup_that_cannot_be_noted_has_failed`.
- **Cost:** A job that runs with no writable home and no authority now needs `--orders`.
