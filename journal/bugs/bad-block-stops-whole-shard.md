# A block that is bad on every node stops its whole shard while a node is down

**Found by** a model testing the fix for [minority-outcome-is-told](minority-outcome-is-told.md), which caused it. **It is still open,** and its story is a known issue.

**The cause:** the leader applied an edit from memory, and the only other node could not. No majority can reach that result, so nothing later is shown. A block is given up only once every node has been asked for it.

**What was done:** nobody was told of this wait. The log, `cluster status` and `replicas_disputed` now report a leader whose results nobody has borne out for 10 seconds.
The test is the simulator's `a_leader_whose_only_follower_cannot_apply_says_so_and_goes_on_with_the_third`.

**What a fix needs:** both nodes must stop the same group from the same checkpoint, though the leader has met no damage and does not know which group that is. That has not been built.
Letting the leader go on alone would bring back the earlier bug, which gave wrong numbers, where this one costs only time.
