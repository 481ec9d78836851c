# A slow shard was said to have no majority

- **Seen:** a live edit whose shard decided nothing for 5 s was told `no_majority`, with all its nodes up. Its client then left a sound node, and its relay ranked that node last. A founding that waited for a slow catalog was told the same.
- **Cause:** silence was taken as evidence. A leader with too much to do is silent too.
- **Fix:** while a shard has a leader, that answer needs evidence: most replicas or the leader cannot be heard, or the leader has said that it lacks its lead or its lease. Otherwise the answer is `busy`.
  A shard that has elected nobody for 5 s still answers `no_majority`, since nodes that are up may have lost their votes with their disks.
- **Test:** `a_shard_that_decides_nothing_has_no_majority_only_if_that_is_out_of_reach_or_its_leader_says_so`. It replaces a test that demanded the wrong answer.
