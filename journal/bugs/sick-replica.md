# One sick replica held up its shard

**Found by** models testing faults that last, and checking a record of clients' requests. The tests are in the simulator's `custody.rs`.

| Story | What showed | Cause | Fix |
|---|---|---|---|
| `state-disk-full`, `waiting-flush-stops-checkpoints` | A node whose `state/` was full went on leading, so no replica stored a checkpoint, or nothing was saved. | Fitness looked only at the disk of the write-ahead log. | A replica whose checkpoint has waited 10 s says so, passes on its lead, and is not given it. |
| `shrink-while-rebuilding` | Going to one replica during a rebuild left shards with no leader for good. | The new voters could be identities that had been given up. | A node leaves a shard only once a majority of those that stay are sound and caught up. |
| `snapshot-needs-two-copies` | A node with room for one copy never caught up. | The snapshot came beside the old state. | A sound old state is erased first, if the disk is nearly full and the leader says that a sound majority has more. |
| `slow-disks-stale-reads` | Reads were stale once syncs took over a second. | The answer that confirms a read waited for the follower's disk. | It waits only for the term to be on disk. |
| `hung-disk-stale-views` | A node whose syncs hung kept its readers, and their quiet groups stayed stale. | It never heard of a commit, so it did not count as lagging. | A follower whose log has been busy for 3 s passes its readers on. |

**It costs** a wait: a move or a smaller policy ends only when those that stay are sound. A node that has erased its old state serves nothing
of that shard until the snapshot is whole. A damaged state is never erased for room, so the operator must remove it if the two do not fit.

**What failed.** Seed 10685 of `commands` showed a new hang from letting a replica lead with no state: with one laggard and one moved folder,
it could commit nothing, and kept the survey from starting. Such a leader now gives way for 15 s.
Seed 110599 showed that a survey must then prefer, of two equal logs, the one with state. Seed 112710 showed that a start without `state/` must
remember a snapshot that may be stored there, also under a new identity. Both are in `tests/seeds.rs`.
