# A recovery began shards on a folder that stood in for a missing disk

- **Found by** a model testing the operator's tools.
- **How it showed.** With one replica, a node's disk was away. The operator started it on an empty folder and ran `recover`, which asked for the disk. Groups were founded meanwhile. When the disk was put back, those on that node were gone, and nothing named them.
- **Cause.** The recovery began the node's shards that had no groups anew, in the empty folder. The new epoch also made the node forget that it had left a folder, so the [steward](drain-fills-stand-in.md) could have moved shards there too.
  With three replicas, the same happened to a shard whose three nodes all stood in.
- **Fix.** A node that has nothing of a lost shard of its own may be standing in. No shard resumes on such nodes alone, unless its best copy is already there: it is placed on others. With no other node, an empty shard is reported as lost.
  The trace remembers a left folder through new epochs, until the node lacks nothing. That is one more byte at its end, which earlier releases do not read.
- **Test.** `recovery::no_shard_begins_again_on_folders_that_stand_in_for_the_disks_of_a_lost_one`, in the simulator. It fails without either half. The tester's story then kept all 12 groups.
- **Cost.** The empty shards all go to the first other node. If the disk is really gone, the node takes no shards after `recover` either, until it is removed and joined anew.
- **Left.** If the node had no group at all, `recover` succeeds and asks for no disk. The empty folder is then the real one, and putting the old disk in its place loses what was saved in it: `groupless-stand-in-loses-groups`, by a model testing this fix.
- **Tried for that.** Counting a node as standing in for a shard with no groups too. The story's cluster was then not ready 90 s after the volume's return, twice, so it was undone. The likely reason is that the node
  lacks nothing once its shards have gone elsewhere, and so is given others. Refusing every copy from before a shard's last recovery was not built: it would also refuse the only copy left after a second disaster.
