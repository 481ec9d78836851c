# A hung disk of texts stopped feeds, and so retractions

- **Found by** [a check of the promises](../checking-after-tickets.md#the-feed-that-stops).
- **Cause.** The door read texts on its caller's thread, with no deadline. A few such reads took all the threads of a class of work, or the thread of a feed.
- **Fix.** `Shelf::get_all_soon` takes what is in memory, which `preadv2` with `RWF_NOWAIT` tells, and leaves the rest to a thread of its own. The caller waits two seconds at most.
  While that read is overdue, no other is begun on its disk. A late text is never taken for missing: a frame goes without it, and a reply says `stale`.
  Frames, views, replies, refills and hand-overs all read so. Sweeps, lending and a stalled replica's erasing still wait for the disk.
- **Options that lost, by reasoning alone.** A deadline around each caller would leave the hung threads in their classes. To hand every read to another thread would add two wake-ups to each view.
- **Cost.** A frame is now cut by the sizes that its entries state, so that its texts can be read together. A file system that lacks `RWF_NOWAIT`, such as tmpfs, costs a thread for each batch.
- **Left at first.** Lending, a stalled replica's erasing and the time of access are [fixed since](hung-texts-stop-lending-and-erasing.md).
- **Tests.** `a_reader_who_is_behind_gets_a_retraction_from_a_node_whose_texts_hang`, whose feed gave nothing for 90 s without the fix, and `a_hung_disk_ties_up_one_thread_and_what_is_in_memory_is_still_read`.
