# A snapshot erased the only cache of texts, and a lender kept retracted ones

- **Found by:** a model testing the fix of moves (`voter-snapshot-erases-cache`, `recruited-lender-erases-cache`).
- **How it showed:** A one-node host grew to three, and the first node was down while writes passed `lagging_log_mib`. It came back, took a snapshot, and 0 to 168 of
  2,000 texts were left. A lender that was placed again did the same, and so did a replica whose write-ahead log was lost. A lender that was spared the snapshot heard of
  no retraction, which weakened promise R10.
- **Cause:** Whatever replaced a shard's state also discarded its cache, since the skipped entries might hold retractions.
- **Fix:** Only leaving the shard discards the cache. After any other replacement it is marked on disk as unsifted, and no reader is given anything from it. Once the state has
  reached its leader's log, the node lists the cache and goes through the timelines. A body stays only if it is the current version of a post that stands (`bodies/sift/`).
  A lender takes snapshots again, so retractions reach it as they reach any replica.
- **Tests:** `hearth-server/tests/server/sifting.rs`, `inheriting::a_lender_that_needs_a_snapshot_*`, and the simulator's `catalog::a_lender_that_is_far_behind_catches_up_*`. That replaces a test which demanded that a lender stay behind.
- **Cost:** Node folders, backups and links are at version 5, since an earlier program would pass over the mark. A replica reads its timelines once after a snapshot, newest first
  in each channel, until all that is cached has been judged. A copy that is set aside, or erased for room, now holds its texts until its snapshot has come, as one that only
  lags always did. A node that cannot make the mark discards the cache, as before.
- **Not chosen:** Replaying the skipped retractions. That would keep the posts of a fork, which no later retraction names. Discarding the cache once a peer says that its own is
  filled. That peer may lack the texts from its own absence.

## A drain of a shard that was given up

A model reading the code saw that `drain` did not count a shard that was given up, and so had the node erase all its bodies. If the disk had just returned, those were the only ones.
Each node now says of which leaderless shards it has bodies, and is not drained while it lends one. `remove` still gives them up. The test is
`giving_up::a_drain_does_not_erase_the_only_cache_*`.
