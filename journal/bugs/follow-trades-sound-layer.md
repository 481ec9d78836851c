# A following backup gave up its sound layers for one with a hole

- **Found by:** a model testing caches and backups (`follow-trades-sound-layer`). The [fix that let `follow` carry bad blocks](backup-of-bad-block.md) caused it.
- **How it showed:** While `follow` was stopped, the nodes merged their layers, and a block of the new layer went bad on every node. The backup copied it as it was, and removed its older layers, which were the only sound copy of those rows.
- **Cause:** The backup kept its own sound blocks only within a file. A merged layer is a new file.
- **Fix:** Before the index names a new file that may have holes, the backup as it stands is set aside in `before-damage/`. That goes by the note of holes on the disk, so a restart in between changes nothing.
- **Test:** `backups::a_following_backup_is_set_aside_before_it_takes_a_layer_with_a_hole`.
- **Cost:** The older files stay until the operator deletes them. They are hard links where the file system has those.

## A test beside it that failed once under load

`following::it_keeps_up_though_the_node_that_it_asks_cannot_reach_some_leaders` restarted node 2 with no link to node 1, and waited for it to lead again. A lead moves only between linked nodes, so that never happens
if node 1 has taken over all that node 2 led. Every shard then has a sound leader, so the fault was the test's.

The first repair killed node 1 meanwhile. In three runs of three the backup then left node 1 at once, which had no catalog or was not up yet, so the test showed nothing. It now breaks the link once the leads are in place, gives the backup
node 1 alone, and counts a round only if the node across the broken link led a shard throughout.
