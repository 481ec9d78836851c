# A backup could not be taken or restored, and nothing showed what was set aside

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A model reading the code | A block that no node had kept every backup failing. | Only snapshots between nodes carried such blocks. | `backup` carries them, names the shard, and keeps the older file. |
| A model reading the code | A backup of nodes on an earlier release could not be restored by that release. | The command wrote its own format over the nodes'. | It keeps their bytes. `follow` refuses such nodes. |
| A model reading the code | No command showed or freed what a node had set aside. | | `hearth cluster set-aside` |

- **Tests.** `e2e/backups.rs`, and those in `backup/file.rs` and `backup/look.rs`.
- **Left.** `follow` cannot copy a shard with such a block, unless its folder had the block before. Its copies are checked block by block, and one with a hole could replace the only sound one.
  `a_block_that_no_node_has_stops_no_following_backup` is expected to fail.
