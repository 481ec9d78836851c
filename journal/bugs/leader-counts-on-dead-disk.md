# A leader kept its shard on the strength of a node whose disk took nothing

- **Found by** a model testing nodes (`leader-counts-on-dead-disk`).
- **How it showed.** Of five replicas, the leader heard one sound follower and one with a hung or full disk. That follower and the other two were a sound majority, but the shard saved nothing.
- **Cause.** A leader stepped down only if it did not hear a majority.
- **Fix.** It also does after three seconds with nothing committed, if it hears no fit majority, and the voters that take its items would make one with those that it does not hear. It then stays out of elections,
  and its node does not ask for its shards back, until it hears a fit majority.
- **Test.** `a_leader_whose_majority_needs_a_hung_or_full_disk_gives_way_for_good`.
- **Cost.** If the unheard nodes are dead, the others hold elections that help nothing, and reads turn stale where the stuck leader might have confirmed them.
- **What failed.** At first the node held back only once another led. The new leader had handed the shard back by then.
