# New disks and moves lost the texts of members who were offline

- **Found by:** a model testing the nodes' caches.
- **How it showed:** A new disk for each node in turn left no copy of any text or file. A move dropped a third of 6,000 long posts, a restart ended the copying,
  and a suspended group's bodies were not copied at all. The cluster said that it was at rest.
- **Cause:** Copying was best effort. It ran only for shards that had moved, was noted in memory, ignored its own failures, took a silent peer for an empty one,
  and went by the rule for readers.
- **Fix:** A shard owes its cache unless a file says that it is filled. The file is made only after every other replica has lent what it has and the bodies are
  synced. A lender says "try later" when it cannot tell. Replicas keep whatever is only held back. A replica that moves away stays in the shard until then.
- **Test:** `server/inheriting.rs`, and `a_replica_that_moves_away_lends_until_its_successor_is_filled_or_it_dies`.
- **Cost:** A move takes two changes of the catalog. The whole log is gone through, where it was the last million entries. A folder from an earlier release is gone through once.
- **What failed:** The first version kept the old replica as a voter, ignored free space and gave up at an unreadable block. See [move-needs-one-zone](move-needs-one-zone.md),
  [refill-never-ends](refill-never-ends.md), [lost-block-blocks-remove](lost-block-blocks-remove.md) and [shrink-drops-bodies](shrink-drops-bodies.md).
