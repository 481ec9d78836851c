# A banned member could not save their own file

- **Found by** a model testing the clients.
- **Showed as:** `save` said that the group is private, though the file was on their own disk.
- **Cause:** Only an unsaved post's files were taken from the records without a view.
- **Fix:** A member who is refused the group gets their own post's file from the records, marked stale.
- **Test:** `keeping::a_banned_member_can_save_their_own_file_and_nobody_elses`.
- **Cost:** None.
