# A slow leader stays if it is also cut off from one of the others

Open. The story is `known-issues/stories/slow-and-cut-leader-stays.py`.

- **Found by** a model testing the fix for [slow-leader-stays](slow-leader-stays.md). It is no regression, but a case that the fix misses.
- **How it shows.** The leader's line to one follower takes 3 s each way, and its line to the other is silent. Those two are sound, yet nothing is saved in 35 s. No data is lost. If both lines are slow, the leader gives way.
- **Cause.** `Replica::is_outdone` counts towards a rival's majority only voters that the leader itself hears. The slow follower still hears the leader, so it refuses the other's pre-votes.
- **Why it is open.** No fix was tried. The small one is to take the rival's word for a voter that the leader does not hear. But a rival tells only how long its trips take, not whether that node can still vote.
  If it cannot, the leader would resign and leave an election to the slow line, as in [gives-way-to-nobody](gives-way-to-nobody.md). A safe fix needs the rival to say, for each shard, that it has a sound majority.
