# One failed sync of an upload destroyed files that had been confirmed

- **Found by** a model testing the fix of [upload-confirmed-from-memory](upload-confirmed-from-memory.md), which caused it.
- **How it showed.** The attachments were on a thin pool that was full for 3 s, so a write was taken and its sync failed. Five files of another member, confirmed earlier, were then on no disk.
- **Cause.** The fix gave up a whole file of the cache when its sync failed. The wrong guess was that only a dying disk fails a sync.
- **Fix.** The upload is not confirmed, and the file is kept in doubt. Before its next sync it is read, cut where it is unsound, and written again with every erased record zeroed (`Shelf::rewrite_if_in_doubt`).
  Cutting it back to its synced length was not chosen: a file of texts is seldom synced, and would have lost them all.
- **A gap in that fix,** found by a second model: once the unwritten pages had left the system's cache, reading them failed, and the whole file was given up again.
  Now only the readable start is kept. If a checkpoint cannot sync the file, it is cut back to what was synced or is from before the start, and tried once more.
- **Tests.** `a_failed_sync_costs_no_confirmed_body_and_undoes_no_erasure` and `an_end_that_cannot_be_read_after_a_failed_sync_costs_no_confirmed_body` in `hearth-store`.
  The checkpoint's second try has no test of its own. Both testers' stories passed with one replica and with three.
- **Cost.** While syncs fail, each try of an upload writes up to 8 MiB again.
- **Left.** As before, a file is given up if even its confirmed part cannot be synced at a checkpoint that follows an erasure, a cut or a start.
- **A file that can never be synced** kept its replica from confirming any upload of that shard until a restart. After three failures it now takes no more records. Once a later file has been synced, which shows that the disk works,
  its bodies move there: `a_file_that_can_never_be_synced_again_is_replaced_and_costs_no_body`.
- **At a start too** (`restart-on-full-pool`), found by a model testing that fix. A node that was restarted on the full pool gave up the whole file for a read error at its end. It now keeps the part before the first page that
  it cannot read: `nor_does_one_that_cannot_be_read_at_a_start`.
