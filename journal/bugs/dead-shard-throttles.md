# One post to a group with no majority slowed every other group's backlog

**Found by** a model testing the record of requests, in `dead-shard-throttles`: 391 edits a second, against 32,000.

**The cause:** the time for which live edits had gone undecided counted as lateness, and only a verdict ended it. Retries to a shard that was down
kept it growing, which took the node's spare budget to its floor.

**The fix:** that time is kept for each shard, and is dropped when the shard has no leader or a full disk. The story then saved 28,600 a second.

**Test:** the one in `hearth-server/src/admission/undecided.rs`. It covers the bookkeeping, and only the story covers its use by the gate.

**It costs** nothing that was measured.
