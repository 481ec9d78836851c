# A leader behind a slow line kept its shards

- **Found by** a model testing the first [lease](../host-wide-facts.md) on slow lines. It was no regression: 21177ba does the same.
- **How it showed.** The leader's line to the other two nodes grew to 3 s each way, and lost nothing. It still led a minute later. No post or retraction was reported saved, and every read was stale. With that node cut off, all was saved at once.
- **Cause.** Elections started only on silence, and old heartbeats kept coming. A batch is given up after 5 s, before its answer can come, so every retry failed alike.
- **Fix.** Each packet repeats the time in the last one that came, which gives the round trip (`consensus/trips.rs`). Over a slow line it also lists its sender's other trips.
  A leader resigns if, for 3 s, it has needed a trip of a second or more for a majority, while another voter reaches a sound majority without it [within 0.2 s](gives-way-to-nobody.md). A shard does not return to a node whose line was slow in the last 10 s.
- **Against flapping.** If all lines are slow, nobody would do better, and the leader stays. A shard's own traffic can fill the line of whoever leads it, so one that took over while a line was slow waits 30 s instead of 3.
- **Tests,** in the simulator's `failover`: `a_leader_behind_a_slow_line_gives_way_once_*`, `a_slow_leader_stays_*` and `a_line_that_is_slow_for_whoever_leads_causes_few_elections`.
  On real nodes: `lagging::a_slow_zone_stops_no_group_*`. In the case that first showed it, each post is now saved within 0.1 s.
- **Cost.** About 8 bytes in each packet between nodes, which extends the unreleased links 5. A shard whose traffic fills any leader's line has an election about every half minute.
- **Not chosen.** Raft's hand-over, which needs an answer within 400 ms.
- **Left.** A slow leader stays while one of the nodes that a quicker majority needs is unfit. Later fixes cover [longer trips and flawed copies](slow-leader-stays-across-regions.md), and a node that is [cut off from it](slow-and-cut-leader-stays.md).
