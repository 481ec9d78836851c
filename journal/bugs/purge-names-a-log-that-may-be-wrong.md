# A purge named a log that was not known to have its post, so a relay went on giving the text

- **Found by** a model testing [an earlier fix](purge-under-wrong-group-sticks.md). The second case was a lead.
- **How it showed.** After a restore, a purge with a mistyped id was stored under that id. The corrected one succeeded, and a relay gave the text 59 s later. Likewise, a purge that no replica answered named the group, though the post might be a private channel's.
- **Cause.** With nobody to ask, or no answer, the search gave the id that it was asked about.
- **Fix.** A purge names a log only if a majority has found the post there, and otherwise none, which ends every feed.
- **Tests.** `restoring::after_a_restore_a_purge_with_a_mistyped_group_covers_every_log` and `barring::a_purge_of_a_post_that_no_replica_can_place_covers_every_log`.
- **Cost.** A purge of a shard that is down makes every reader of the host follow again.
