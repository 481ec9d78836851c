# Four needless losses on a full or damaged disk

All four were **found by** models reading the code, and then reproduced by the tests below. None was shown on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node erased a shard to make room, and still had none. | Nothing asked what that would free. | The machine weighs the old state against the snapshot first. | `custody::an_old_state_is_kept_if_*` |
| A full copy-on-write file system stopped the node. | Two of three writes of `wal/synced` took "no space" for a failure. | They leave the mark as it was, and are tried again. | `wal::tests::a_disk_with_no_room_for_the_mark_*` |
| A node did not start on such a disk. | The start wrote `wal/synced` again before it removed the log's spare files. | With no room, it leaves them for a later start. | `wal::tests::a_log_with_spare_files_*` |
| A bad item of the write-ahead log that was yet to be applied stopped the node. | Only the leader's side could do without an item. | The replica fetches a snapshot from past that item, and goes on voting. | `custody::a_replica_that_cannot_read_an_item_*` |

On such a disk a node also refused to start if its last frame was never marked, since that frame must be written again before it can be trusted. The first job now does that, and is refused until there is room.
The node is silent until then, as on any full disk. The test is `a_log_whose_last_frame_was_never_marked_opens_on_a_full_disk_and_promises_nothing`.

A node with the only copy of a shard still stops at a bad item that it has yet to apply. Nothing can stand in for that item.
We tried to have that happen to a running node, by zeroing its whole log behind 40 unapplied commands. It lost nothing, since its machine had been given them from memory. The stop did show with damage just after a start, before the replay.
Stopping only that shard takes one line, and was not chosen: the next start sets the whole log aside, so the other shards would confirm edits into a log that is known to be lost.
A fix must first let a start give up the items of one shard alone. The expected failure is in the simulator's `log_damage`.
