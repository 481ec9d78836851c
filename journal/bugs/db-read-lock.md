# Another program's read of `home.db` stopped retractions

- **Found by** a model testing the clients.
- **It showed** as reads of 20 s, and a retraction that failed with "database is locked".
- **Cause.** With a rollback journal, a reader's lock blocks every commit. A write-ahead log would keep erased texts.
- **Fix.** The server keeps the database locked, so it is the other program that is refused.
- **Test:** e2e `meaning::another_programs_read_of_the_database_holds_up_no_retraction`. The story cannot set itself up any more, since its reader is refused.
- **Cost.** `sqlite3` cannot back up a running server. `export-records` can.
