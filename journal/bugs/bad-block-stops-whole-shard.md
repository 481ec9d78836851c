# A block that is bad on every node stopped its whole shard while a node is down

**Found by** a model testing the fix for [minority-outcome-is-told](minority-outcome-is-told.md), which caused it.

**The cause:** the leader applied an edit from memory, and the only other node could not. No majority can reach that result, so nothing later is shown. A block was given up only once every node had been asked for it.

**A first step:** nobody was told of this wait. The log, `cluster status` and `replicas_disputed` now report a leader whose results nobody has borne out for 10 seconds.
The test is the simulator's `a_leader_whose_only_follower_cannot_apply_says_so_and_goes_on_with_the_third`.

**A wrong guess:** that both nodes must stop the same group from the same checkpoint. They need not even have the same checkpoint.

**The fix:** the nodes in reach do what all would do if the third were there, but give nothing up.

- If all of them are stuck, they stop the group and hold its runs. If one has gone on from memory, the others take its snapshot.
- Each copy still counts as flawed, so the absent node's is never erased for it. A snapshot with bad blocks goes only to nodes that have said that they lack them.
- A node that asks for a snapshot names its [last vote](second-vote-after-crash.md). The leader gives out results that only it has computed if no majority can have voted for others, so no number is given twice.

**Tests:** `rows_that_only_the_leaders_memory_has_stop_no_other_group_while_a_node_is_down` and `nor_do_rows_that_no_running_node_has`. In both, the third node then mends the group.

**Cost:** the shard waits for one or two passes of mending, which come every 5 seconds. The commands in such a snapshot were decided by one replica only, as they already were with all nodes up.

**What a model testing this fix found.**

- If one node stopped the group first, the other needed its snapshot, and named a vote that results without that group can never bear out. The shard stayed stopped. No vote is now held against such results.
- The third node could lose its sound copy. It mends the others only if it has the very same layer, and it gave way to their majority after 15 seconds. Now they give way to it, and take its snapshot.
  The shard waits meanwhile. The test is the simulator's `a_sound_copy_prevails_over_a_majority_that_has_stopped_a_group`.
