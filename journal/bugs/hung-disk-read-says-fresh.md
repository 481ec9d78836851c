# A read that had waited for the disk showed a retracted text as fresh

- **Found by:** a model testing the clients.
- **How it showed:** The disk hung for 40 s just as `read` ran. It then printed, as up to date, a text that had been retracted 38 s before.
- **Cause:** Every read took its posts and its mark, then waited for the disk, and did not look again. Only `follow` had been mended.
- **Fix:** One function judges the answer of every read as it goes out. If the read began over 10 s ago and looked over 2 s ago, it runs again, and is stale if that happens twice. A page of the web app is rendered again likewise.
- **Test:** `a_read_that_has_waited_long_for_a_hung_disk_shows_no_text_that_was_retracted_meanwhile`.
- **Cost:** Such a read can take twice as long.
