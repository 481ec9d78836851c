# A flipped bit in an old frame stopped the leader

**Found by** a model checking a record of clients' requests. The leader exited just as a node that had been away came back to be fed.

**The cause:** any failed read of the write-ahead log stopped the node, though a checkpoint covered the item.

**The fix:** the log reports the item. If the machine has had it, the replica compacts past it, and the follower gets a snapshot.

**Test:** `a_leader_that_cannot_read_an_old_item_sends_a_snapshot_instead`, in the simulator's `custody.rs`.

**What is left.** A node that has yet to apply the item still stops, once. And a restart before the bad segment is reclaimed finds the log
damaged, sets it aside and rebuilds.
