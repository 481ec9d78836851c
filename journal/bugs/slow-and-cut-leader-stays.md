# A slow leader stayed if it was also cut off from one of the others

- **Found by** a model testing the fix for [slow-leader-stays](slow-leader-stays.md). It is no regression, but a case that the fix misses.
- **How it showed.** The leader's line to one follower took 3 s each way, and its line to the other was silent. Those two were sound, yet nothing was saved in 35 s. No data was lost.
- **Cause.** `Replica::is_outdone` counted towards a rival's majority only voters that the leader itself heard. The slow follower still heard the leader, so it refused the other's pre-votes.
- **Fix.** A node tells its trips only to peers that are fit, and the leader takes that word for a voter that it does not hear. The story then saved 216 posts in those 35 s.
- **Tests,** in the simulator's `failover`: `a_slow_leader_gives_way_to_a_majority_that_it_hears_only_in_part`, `a_slow_leader_stays_if_the_node_that_it_does_not_hear_is_unfit` and
  `a_shard_soon_has_a_leader_again_if_the_node_that_was_not_heard_has_lost_its_vote`.
- **Cost.** The rival does not say whether that node can still vote in this shard, since that would need a new version of the links. If it has lost its disk too, the leader resigns all the same.
  The election then runs over the slow line, and takes two of its round trips.
- **What failed.** In that last case the first version left the shard with no leader for good. The rival timed its term by the near node, whose vote never came. A candidate now also waits for a trip to the node whose pre-vote made it one.
