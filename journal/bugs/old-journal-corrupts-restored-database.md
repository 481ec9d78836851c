# An old journal corrupted a restored database

- **Found by:** a model that read the code against SQLite's documents.
- **How it showed:** After a crash in mid-commit, `home.db` alone was moved away and a backup was restored. The next start played the old journal into the new database.
- **Cause:** `hearth restore` looked only for `home.db`.
- **Fix:** It refuses a folder that has the journal too. Erasing that would have spoiled the database that was moved away.
- **Tests:** `no_file_or_server_is_written_over_and_a_damaged_backup_restores_nothing`.
- **Cost:** The whole folder must be moved away, as the manual says.
