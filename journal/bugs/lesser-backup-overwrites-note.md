# A lesser backup's note overwrote a fuller one's

- **Found by:** a model testing the operator's tools.
- **How it showed:** Old images were put back, and a scheduled backup of them went to a new file. `recover` then gave up what the earlier backup held, without asking.
- **Cause:** The note had room for one backup, and the last one won. The nodes, and the reading of two notes, chose one backup by the sum of its shards' indexes, which hides a shard that is behind.
- **Fix:** A backup strikes from the note only the shards of which it has as much, under the folder's lock. A node keeps each following backup that no other covers. `recover` compares with all of them.
- **Test:** `a_recovery_asks_about_a_full_backup_though_a_lesser_one_was_taken_since` and `a_note_keeps_the_furthest_that_any_backup_has_of_each_shard`.
- **Cost:** A damaged note is no longer overwritten, so a backup fails if that is the only one.
