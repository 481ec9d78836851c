# A backup could not be taken or restored, and nothing showed what was set aside

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| A model reading the code | A block that no node had kept every backup failing. | Only snapshots between nodes carried such blocks. | `backup` carries them, names the shard, and keeps the older file. |
| A model reading the code | A backup of nodes on an earlier release could not be restored by that release. | The command wrote its own format over the nodes'. | It keeps their bytes. `follow` refuses such nodes. |
| A model reading the code | No command showed or freed what a node had set aside. | | `hearth cluster set-aside` |

- **Tests.** `e2e/backups.rs`, and those in `backup/file.rs` and `backup/look.rs`.

## The following backup

- **How it showed.** `follow` could not copy a shard with such a block, unless its folder had the block before.
- **Cause.** Its copies are checked block by block, and go on from the checksum that the shard knows each file by.
- **Fix.** After a copy has failed, the next asks for the blocks as they are. It fetches only what the folder lacks, so a sound block there stays. The file `holes` in the shard's folder notes which checksum the copy has in place of
  the true one (`transfer/holes.rs`). The mirror then goes on from the true checksum with any replica, and later damage still shows. A restore names the shard.
- **Test.** `a_block_that_no_node_has_stops_no_following_backup`, which was an expected failure. It now also has the files read again, goes on past the hole, and restores.
- **Cost.** Nothing for a sound shard. No version changed: an earlier program refuses such a folder as damaged, where before there was no backup.
- **Not chosen.** Listing the files by the checksums that they have now. Each replica has other garbage in the hole, so a change of source would have looked like another history.
- **Left.** If the file `holes` is removed, that is noticed only at the next reading of the whole backup.
