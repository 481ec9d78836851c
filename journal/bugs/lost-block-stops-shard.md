# A post that needs a block which no node has stops its whole shard

Fixed once a node has noticed the block. Open before that.

- **Found by:** a model testing backups, which saw it once. The story repeats it.
- **How it showed:** The block with a group's newest posts was bad on all three nodes. The shard's other groups went on, until somebody posted to that group. All three replicas then stopped the shard, and its other groups saved nothing.
  `recover` did not resume it, and `backup` failed.
- **Cause:** A command is committed before it is applied. A post needs its channel's last page, which is made from that block. No replica can apply the command, and none may skip it, since a replica that has the block would give the edit a number.
- **Fix:** A copy with a flaw reads the last page of every channel, and lists those that it cannot make (`state/dead_ends.rs`). A leader proposes a run with a post to one of those as an empty run, and its sender is told `busy`.
  The sender keeps trying, so an empty file marks the shard, and the list is made again at each start, snapshot and restore, before the copy is used. Earlier releases ignore that file.
- **Tests:** `damage::a_post_that_needs_a_block_that_no_node_has_waits_and_stops_nothing_else` on real nodes, and `mending::dead_ends_are_known_after_a_start_and_a_snapshot_and_end_with_their_block`.
  The story as it first was now ends rightly. With a personal server, a retraction passed the waiting post, and a restart of all nodes and a backup went well.
- **Cost:** One look-up in memory for each proposal. Each pass of mending first reads those pages. Posts to such a channel wait even while every replica has its page in memory, since a restart would lose it.
  A member's later edits wait behind their post, even a closing of the channel, until they abandon it or somebody else closes the channel.

## What is left

A post that comes before the scrub or a reader has met the block, or within about 5 s of that, still stops the shard. So does an edit that needs a row which is bad in every replica's layers. The story now shows the first.
Three ways were thought through, and not built.

- The leader could read each post's page before it proposes. That puts the disk between every post and the log, on a thread that serves all shards, so one sick disk would hold them all up.
- The replicas could agree to pass over a command that none of them can apply. But one may have applied it from memory, confirmed it and restarted, and nothing on disk shows that. Later edits would then get other numbers. Only a new epoch may do so.
- A replica could add the post without the page, since no verdict depends on it. But it could not compute the group's root, and a wrong root looks to members like a host that lies.
