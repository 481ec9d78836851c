# A post that needs a block which no node has stopped its whole shard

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

## A post that comes before anyone has noticed

It still stopped the shard. Three ways were thought through, and at first none was built.

- The leader could read each post's page before it proposes. That puts the disk between every post and the log, on a thread that serves all shards, so one sick disk would hold them all up.
- The replicas could agree to pass over a command that none of them can apply. But one may have applied it from memory, confirmed it and restarted, and nothing on disk shows that. Later edits would then get other numbers. Only a new epoch may do so.
- A replica could add the post without the page, since no verdict depends on it. But it could not compute the group's root, and a wrong root looks to members like a host that lies.

The objection to the third was wrong. Nobody can compute that page's hash any more, nor be given the page, so the root may hold any agreed hash in its place, and every other page is proved as before.
The page's row holds only its entries' numbers, so it stays true.

- **Fix:** Once every node has said that it lacks the block, and every voter is stuck, each reopens its own files and adds the post to a *blank* page (`state/lost_pages.rs`). If one voter had the page in memory and went on, the others
  fetch its state instead. The post gets the number that it would have had, so it does not matter whether anyone has acknowledged it.
- **With one replica** any bad block is bad everywhere, so this is the likely case. The whole node used to stop, again at each start. Now only the shard waits, with no leader, so that it can be given up.
- **Tests:** `damage::a_committed_post_that_needs_a_block_that_no_node_has_stops_no_shard`, and the one after it for a single node.
- **Cost:** The shard waits for the next pass of mending, which comes every 5 s. Someone who holds the whole log from before the damage computes another root than the host does from then on.
- **A wrong guess:** that a lost block stays lost. Readers were sent past the blank to the stored page, which was sure to fail. Once the block was readable again, they got that page without its newest posts, as of the head.
  A reader now makes the page from the blank's own numbers, which is either right or fails: `mending::a_block_that_is_back_after_its_pages_were_given_up_hides_no_post`.

## Rows

A verdict depends on rows, so nothing can stand in for one that is bad in every replica's layers. A copy that has noticed such a block works out from the layer's index which groups it may hold, and proposes none of their edits
(`state/bad_rows.rs`). That stops a group which might have gone on for a long time, but its first unlucky edit would have stopped the shard for good. It costs one more reading of the layers at each pass of mending, and at the start of a marked shard.
The first version spared groups whose heads were not in the layer. Its test hung, as such a group still met the block: a filter lets some absent keys through, and a scan asks no filter. Only groups that are younger than the layer are now spared, and they skip it.

## An edit that needs a lost row before anyone has noticed

That still stopped the shard, in the story `lost-row-stops-shard`. It lost nothing and answered nothing wrongly. The first design for it was not built:

- The catalog records that the group is stopped from the newest checkpoint that any voter has. Only voters at that checkpoint reopen, and they skip the group's runs. Skipping from the stuck command would not do, since earlier ones were applied from memory.
- The group has then gone back in time. Every read of it must fail, its members' proofs must not halt the host, and backups must carry the mark.
- It drops saved edits from the log. If the block was only unreadable for a while, a hang has become a loss, so the operator would have to ask for it.

All three points come from *skipping* the group's runs. They go away if the runs are only put off.

- **Fix:** Once every voter is stuck and no node has the block, each reopens its files and stops that group as of its own last checkpoint (`state/stopped.rs`). It keeps the group's later runs, with their times and rules, in the note of each new layer.
  So they outlast the log's compaction, and travel with snapshots. The group cannot be read. If its rows come back, its next run first has the held ones decided, and they get the numbers that they always had.
  Putting off is each copy's own affair, so the catalog and the operator have no part in it.
- **What groups share.** A held run still moves the shard's time. It might also have spent part of its command's allowance for strangers' rejections, which nobody can know.
  If a later run of that command comes so near the end of the allowance that this could matter, the copy stays stuck, as before.
- **A trap:** mending takes a peer's blocks up to one that both share, since "histories never join again". Copies that stop or resume a group at different entries write the same blocks in another order, and so can join again.
  Each copy therefore keeps a sum of where it did so, and gives no block of its log to a copy with another sum.
- **Tests:** `damage::rows_that_go_bad_on_every_node_stop_only_their_group_and_cost_no_saved_edit`, and the one after it for a single node. `machine::stopping` holds the verdicts against the model with a bad block at eight places, and tests the two rules above.
  A review also stopped and resumed a group at three pairs of checkpoints, with strangers in each command, and got the same verdicts and roots as a sound copy.
- **Cost:** One atomic load for each run. A copy holds at most 8 MiB of runs, and is stuck beyond that.
- **Left:** A group whose rows are back stays unreadable until somebody writes to it. If all replicas resume it at different entries, their digests differ from then on, so none can be outvoted.
  Those, and the limit of 8 MiB, were [fixed later](mended-group-stays-wrong.md).
