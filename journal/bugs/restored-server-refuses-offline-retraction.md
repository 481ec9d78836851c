# A restored server refused to retract recovered posts while offline

- **Found by:** a model testing the clients on real processes.
- **How it showed:** `retract` and `retract-all` failed and queued nothing, if the posts had come from `account recover` before the backup.
- **Cause:** Both read the whole record to learn its log and id, and a restored server holds its records back.
- **Fix:** They read only the ids.
- **Test:** `a_restored_server_queues_the_retractions_of_recovered_posts_while_offline`, which failed before.
- **Cost:** None.
