# A redo file that could not be replayed stopped every start

- **Found by:** a model that tested the [rounds](../rounds-of-checkpoints.md) on real file systems, before any release had them.
- **How it showed:** After a power cut on a disk that was full at the next start, the node exited at each start until room was freed. With one bad sector in a file that a redo file named, it did so for good.
- **Cause:** A start passed on any error in writing a record to its file. Bytes that were never synced had no room on the disk yet, and writing part of a page needs a read of it.
- **Fix:** A record that finds no room stays in memory, where reads of its file find it, and the redo files stay until it is written. It cannot count as damage, since it may be the only copy. A page with a bad sector is passed over, and is found and mended like any other.
- **Tests:** `a_node_that_starts_on_a_full_disk_after_a_power_cut_has_all_that_was_stored` and `a_bad_sector_under_a_redo_file_harms_only_its_own_copy`.
- **Cost:** Such a node holds up to the redo files' size in memory, and stores no checkpoint until there is room.
