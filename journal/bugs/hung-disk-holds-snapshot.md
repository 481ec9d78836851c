# A sender's hung disk held a snapshot, and so the shard

**Found by** a model testing faults that last. A shard saved nothing for as long as one node's disk hung, though the other two were sound.

**The cause:** a fetch was given up only if its source was absent. A node with a hung disk still sends heartbeats, and a replica takes no
items while it fetches.

**The fix:** a fetch ends after two silent seconds if its source no longer leads, and after a minute in any case. The next leader's snapshot
goes on from the parts that have come.

**Test:** `a_snapshot_from_a_disk_that_hangs_is_fetched_from_the_next_leader`, in the simulator's `custody.rs`.

**It costs** the layers that have come, if the next leader has merged its own differently.
