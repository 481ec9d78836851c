# A slow node could need one snapshot after another

- **Found by:** a model that [checked the first fixes](../checking-the-first-fixes.md). With syncs of 300 ms and `--lagging-log-mib=1`, a node kept fetching snapshots and was not ready in 90 s.
- **Cause,** by reading and in the simulator: a leader kept its log for a snapshot until three seconds after the last chunk. A slow node takes longer to store that, so the items after it could be gone by then.
  On real nodes with those settings and 30 posts a second, we saw one fetch for each shard, so that run is not explained for certain.
- **Fix:** The leader keeps its log until the follower has had all that was committed by the time that it had the snapshot. It gives up after 30 s with no gain, beyond what the follower's disk takes.
- **Test:** `a_leader_keeps_its_log_for_a_slow_node_that_is_still_taking_in_its_snapshot`, in the simulator.
- **Cost:** The leader's log can pass its budget for that long, unless its disk is full.
