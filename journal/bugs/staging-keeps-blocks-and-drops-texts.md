# Staging kept retracted texts, blocked healthy groups, and dropped texts under load

- **Found by:** models that tested the nodes and measured their reads.
- **How it showed:** After a disk had been full for two seconds, retracted texts stayed in `bodies/staged` until a restart. Revisions for shards with no majority filled the 24 MiB that all shards shared, and healthy groups could then revise nothing.
  Under load the slowest replica's room overflowed, so its frames lacked texts and every reader asked for them. Writers were told `no_majority` while all nodes were up.
- **Cause:** A copy went only if its shard's cache had never had a failed write since. Room was shared out by group, whether or not the shard could decide anything. Each request had a sync of its own, and lateness was reported as a missing majority.
- **Fix:** [One journal of texts](../journal-of-texts.md). A text that a cache may have lost waits again, where its verdict decides its fate, so no state keeps it for ever. Shards with no leader share 16 of the 128 MiB.
  A replica that is late or full is `busy`. `no_majority` needs most replicas to be unlinked or silent for a second.
- **Tests:** `the_text_of_a_revision_that_has_its_number_outlasts_a_crash_before_it_is_cached`, `a_text_that_its_cache_keeps_losing_leaves_the_journal_once_it_is_retracted` and `the_groups_of_shards_with_no_leader_leave_room_for_a_busy_group`.
