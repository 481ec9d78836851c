# `recover` went on from a stale copy, or could not go on at all

- **Found by** models testing recovery and the operator's tools (`recover-picks-stale-log`, `recover-forgets-group`, `recover-leaves-placements`,
  `recover-needs-removed-node`, `catalog-voters-lost`).
- **How it showed.** With more nodes than replicas, it printed "Every shard has a leader" and had lost posts or groups that a running node held. Nodes stayed unready for good.
  It waited for a removed node, and could do nothing once the catalog's three voters were lost.
- **Cause.** Each replica surveyed only the voters in its own log, which might be long out of date. Nothing compared the catalog with the shards afterwards.
- **Fix.** The asked node collects every node's inventory and makes one plan (`consensus/recovery`). The best copy is the most advanced of those that hold all that any has
  committed. State with no log counts at its index, and a log with no state counts if some other copy can be fed from it. It leads alone and gathers the rest, as after a restore.
  While any shard lacks its majority, or after a reader has proved a loss, a node that is away must be named with `--without`. The catalog takes the shards' placements with the epoch, and their groups before any
  other can be founded. With no copy left, it is founded again from the shards.
- **Tests.** `tests/stories/recovery.rs` in the simulator, `the_shards_tell_a_lost_catalog_of_their_groups`, and `faults/recovery.rs`: five to seven processes that lag, move,
  drain, join and are removed under load, and then lose disks. The simulator also interrupts recoveries with power cuts.
- **Cost.** `recover` now waits for every node, or for the flag. A recovered shard takes writes once all its running and fit replicas have caught up, where a majority used to do.
- **Not chosen.** Widening the survey. Every replica would have had to agree on who "every node" is, which is just what the survivors do not know.
- **Left.** State with no log wins over a log that reaches further but does not know that it committed as much. That log is set aside, which was [mended later](checkpoint-beats-longer-log.md). Of two logs in one epoch, the one with the higher
  committed index wins.
