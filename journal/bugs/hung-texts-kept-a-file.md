# A hung disk of texts once kept an attachment from being erased

`a_hung_disk_of_texts_stops_no_erasure_of_attachments` failed once in three runs of the whole suite, at b95553be. While the folder of texts hung on one node, that node did not erase a purged or retracted file within the test's wait. We do not know which of the four posts it was, and the node's folder was not kept.

**The cause is unknown, and the test is unchanged.** It then passed 120 times of 120, with 24 at once. With 60 at once the machine ran out of threads, which showed nothing.

Two recent changes are suspects: shelves are now [synced less often](../cost-of-an-edit.md), so a sync is more likely to be under way when the disk hangs, and a replica can [rewind](../beat.md). We read the locks of `shelved.rs` and `purge.rs`, and found no wait of the files' erasure on the texts' disk.
The next step is to take the node's stacks when the wait has lasted 30 s.
