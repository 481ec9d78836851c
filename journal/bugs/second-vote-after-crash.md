# A replica that crashed just after its vote could give other results a majority too

- **Found by** a model reading the project's records, where [minority-outcome-is-told](minority-outcome-is-told.md) admits it.
- **How it showed.** In the simulator, nodes 1 and 2 agreed on a command, and node 1 served it. Node 2 crashed at once, and then replayed the command as a faulty node 3 did. Those two served another log.
- **Cause.** A mark counted as soon as it was computed, and reached the disk only with a later write.
- **Fix.** A mark is a vote, and is treated as Raft treats its own: it is synced before it counts or is sent. After a restart, a snapshot or a reopening, a replica abstains until it has reached its last vote again, or the others have agreed past it. If a majority misses its votes, the shard halts.
- **Test.** The simulator's `one_that_crashes_just_after_its_vote_gives_no_other_results_a_majority`.
- **Cost.** Each edit waits for a second job of the write-ahead log, of about 70 bytes. A node whose disk takes no write at all shows new results only once a majority without it has them.
- **What failed.** At first the vote went with the replica's whole record and the node's. The log then grew so much faster that three stories failed, two because a follower that was briefly away needed a snapshot. It has a key of its own now.
- **Not chosen.** A note in memory would cost no sync, but a power cut of all nodes is the likeliest way to make all of them replay.

`hearth-load run workloads/hot-group.toml --seed 11` ran alternately with the commit before, on a quiet machine of 32 cores. Times are in ms. The series also has [the hash of changed pages](wrong-pages-are-served.md), and only its last commit builds, so the two were timed together.

| | Before (2ff56fe4) | After (5b04aec6) |
|---|---|---|
| Saved, p50 | 10.6, 10.1, 9.4 | 12.2, 11.0, 12.5 |
| Saved, p99 | 22.2, 19.0, 17.9 | 22.2, 20.2, 22.2 |
| Visible, p50 | 12.7, 12.5, 11.9 | 14.8, 13.6, 14.5 |
| Visible, p99 | 29.1, 23.6, 21.3 | 28.7, 25.1, 25.4 |
| Writes of the log, in thousands | 41, 41, 40 | 65, 70, 65 |
- **A change to the simulator.** With the new timing, `a_log_that_went_on_alone_is_not_joined_to_the_real_one_after_a_restart` could not set itself up. It kills a node, cuts it off and starts an old image in one millisecond.
  A heartbeat for the old process reached the new one, which rightly found itself old and never led. That cannot happen, since a packet belongs to a connection of the process that has died.
  So a start now drops such packets, though only on ways that are cut. On all others they are still delivered.
