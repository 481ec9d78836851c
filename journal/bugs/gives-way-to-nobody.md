# A slow leader gave way to nodes that could not elect another

- **Found by** a model testing the fix for [slow-leader-stays](slow-leader-stays.md), which caused it.
- **How it showed.** The leader's lines took 1.8 s each way, and the line between the other two 0.8 s. The shard had no leader and saved nothing for 21 to 25 s. Before that fix, the longest gap was 4 s.
- **Cause.** A rival's round trip had only to be half of the leader's. An election's first terms last 150 to 300 ms however long a trip is, so candidates gave up before their votes came back.
- **Fix.** A leader gives way only to a rival that reaches a majority within 200 ms. In the case that first showed it, the leader now stays, and the longest gap is 5 s.
- **Test,** in the simulator's `failover`: `a_slow_leader_gives_way_only_to_those_who_can_soon_elect_another`.
- **Cost.** A measured trip includes up to 100 ms of waiting for a heartbeat. So where the others' real trips take over 100 to 200 ms, a slow leader stays, as it did before that fix.
- **What failed.** The limit was first 300 ms, but in the simulator an election over such trips took 7 s. The first test slowed all lines together, so the leader resigned while the others' were still quick. It now slows theirs first.
- **Not chosen.** Adding the trip to a term's length, which would change every election.

The limit of 200 ms has since been replaced by [elections whose waits follow the measured trips](slow-leader-stays-across-regions.md).
