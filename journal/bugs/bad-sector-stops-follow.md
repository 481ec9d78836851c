# One bad sector made a following backup report lost data, and stop

- **Found by:** a model testing the newest changes (`bad-sector-stops-follow`). The [fix that let `follow` carry bad blocks](backup-of-bad-block.md) caused it.
- **How it showed:** A log had one bad block that the backup had, and a later one that it lacked. `follow` said that the cluster had lost data, advised a restore, and copied nothing more of any shard.
- **Cause:** Such a log is fetched anew, with its holes. It was then compared with the old copy by checksum, so the hole looked like another history.
- **Fix:** If the new log has a hole within the old one's length, the two are compared byte for byte wherever both can be read. If they agree, the backup goes on, and the old one is [set aside](follow-trades-sound-layer.md) with its sound blocks.
- **Tests:** `mirrors::holes_on_both_sides_of_a_copys_end_are_no_other_history`, and `a_hole_hides_no_other_history`.
- **Cost:** Both logs are read twice more, only in that case. Another history that differs from the backup only inside the holes is not reported, but the old backup is still kept.
- **Not chosen:** Writing the old copy's sound blocks into the new one. With the end of the old copy in a hole, nothing proves that they are of one history.

## The same mistake in `cluster backup`

A model looking for it found that a backup's file, once it had a bad block in a shard, was replaced when a layer of that shard went bad too, though it had that layer sound. Only the names of the damaged shards were compared.
In such a shard, each layer that the older file does not list alike now has its blocks checked as they come, and a bad one has the older file kept (`transfer/decay.rs`).
The tests are `backups::a_backup_with_a_bad_block_is_kept_*` and `mirrors::a_further_bad_block_*`. Replicas can have other bytes in one hole, so a backup from another replica can keep an older file needlessly.
