# A following backup fell behind in silence, pinned files, and hung orders

- **Found by** models testing backups (`follow-keeps-cut-node`, `full-backup-pins`, `orders-in-backup`, `backup-leaves-drafts`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one link cut, the backup stopped copying some shards | The asked node left out shards whose leader it could not see, and the look still succeeded | It asks another replica. After 3 s of such looks the backup names the shards and tries the next node. | `it_keeps_up_though_the_node_that_it_asks_cannot_reach_some_leaders` |
| A backup with no room made a node hold 68 deleted files | Each try began a snapshot under a new name, which was kept for minutes | A try that fails on the backup's disk tells the node. A follower also has one name for each shard, so a new try ends the last. | `with_no_room_it_has_no_node_keep_deleted_files` |
| An order hung if `--orders` named the backup's folder | It waited for a lock that the backup never gives up | It waits 10 s, and then counts that place as unwritable | `an_order_does_not_wait_for_ever_for_its_folder` |
| Each killed `backup` left a draft | Only the process itself removed it | Drafts are locked, and the next command for that file removes those that are not | `a_draft_is_removed_by_the_next_once_its_process_has_ended` |

From reading, and not reproduced: a replica that was dropped just after it had confirmed could pass for an empty shard. Only one that still answers now counts.
