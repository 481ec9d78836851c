# A hung disk of texts stopped lending, and the erasing of attachments

- **Found by:** the model that made [the earlier fix](hung-texts-stop-a-feed.md), by reading.
- **How it showed:** A node whose log and texts hung kept a retracted attachment on its sound disk, if a revision came first. It also lent no text, even from memory.
- **Cause:** Both read texts with no deadline, on threads that other work needs. A read from memory could also wait for the file system to note its time of access.
- **Fix:** Both read as the door does. A late text is not taken for missing: the borrower asks another node or again, and the erasing passes over that post and comes back to it. Files are read with `O_NOATIME`.
- **Tests:** `a_node_whose_log_and_texts_hang_still_erases_attachments_after_a_revision`, `a_node_whose_texts_hang_lends_those_that_the_system_has_in_memory` and `a_read_leaves_the_time_of_access_alone`.
- **Cost:** One more call to the system for each file that is opened. A loan of cold texts takes a thread, and is asked for again if the disk needs over two seconds for it.
- **Left:** A stalled replica reads its state to learn its groups' heads. So if that disk hangs too, and the pages are not in memory, it erases nothing on its other disks. The test first hung the state as well, and failed in 2 of 4 runs.
  A sweep still waits for the disk that it sweeps, and so does the check of a revised post's attachments. Sweeps share their threads with lending. To give up on a late text would let a cache pass for swept, and to read each on a thread of its own would slow every start.
