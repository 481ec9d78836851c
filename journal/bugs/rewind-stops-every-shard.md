# A rewind stopped every shard of its thread

- **Found by:** the model that traced the standstill of 20 to 40 s in `checking-0.3.0.md`.
- **How it showed:** With syncs of 300 ms, one node was cut off for four seconds, and later another died. The two that were left saved nothing for half a minute.
- **Cause:** The apply thread did a rewind itself, after first storing every checkpoint that was queued for any shard. The last chunk of a snapshot and a discard did the same.
- **Fix:** Those jobs park their shard, and the background thread does them before its next [round](../rounds-of-checkpoints.md). The apply thread holds back that shard's tasks, and goes on with the others.
- **Test:** `a_rewind_parks_only_its_own_shard_and_waits_for_no_checkpoint`.
- **Cost:** A rewind replays from the last checkpoint that is stored, which may be a round older. It still waits for a round that has begun.
