# On a full disk, posts with large files could not be retracted

- **Found by:** a model testing the clients.
- **How it showed:** `retract-all` of five posts with files of 4.5 MiB failed every time. A paired device kept such texts, and then took no later verdict.
- **Cause:** The rollback journal holds the old pages of all that a transaction erases, and 16 MiB are kept for it. One transaction erased more.
- **Fix:** A transaction overwrites 8 MiB at most, and lists the rest in `unwiped`. The database's thread overwrites those in further transactions before it
  answers anyone, and at each start.
- **Test:** `home_disks::on_a_full_disk_it_retracts_more_files_than_its_journal_has_room_for`.
- **Cost:** One more query after each transaction that erases. It is part of the personal server's format 9.
- **What failed:** Splitting each caller's batch would have needed the same change in three places, and a post that was sent again several times can exceed the
  room by itself.
