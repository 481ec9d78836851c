# A hung disk of texts stopped its node's log, and so kept an attachment from being erased

- **How it showed.** `a_hung_disk_of_texts_stops_no_erasure_of_attachments` failed once in three runs of the whole suite, and then passed 120 times of 120.
- **Cause.** Before each checkpoint, the one thread that stores checkpoints synced the erasures of both caches. It hung there. A replica applies nothing past a second checkpoint while the first is unfinished, so within eight seconds the node stood still, in every shard and in the catalog.
  It then heard of no purge. Retractions still came by way of `stalled.rs`, which read each post's text first, and hung too. The test passed whenever it was over before the second checkpoint.
- **Wrong guesses.** A lock between the two caches, a sync of the shelves that was under way, and a rewind. We had read only the locks of `bodies/`. The node's log showed no rewind.
- **Fix.** A checkpoint waits for no cache. The wait was older than the marks, which are stored only after the erasures are synced, so a start sweeps again whatever a crash has undone.
  Each cache syncs its erasures every four seconds in a loop of its own. `stalled.rs` reads no text of a withdrawn post.
- **What the stall had done by accident.** It kept readers from tying up threads on that disk, and told the operator. Now a node whose loop has hung for 20 s gives out no body, and `cluster status` names it. It no longer passes on the shards that it leads, since the other disks are enough for a write.
- **Not chosen.** Letting the checkpoint wait without holding the thread, as on a full disk. That frees the catalog, but a hung disk of attachments would still stop every group on the node.
- **Tests.** `a_hung_disk_of_texts_holds_up_no_checkpoint_and_so_no_later_erasure` waits for a checkpoint after each erasure, and failed as the chance failure had. `nor_does_a_hung_disk_of_attachments` failed only for want of the warning. The old test is unchanged.
