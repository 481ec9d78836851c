# A node that was long away gave up a group's only sound copy

- **Found by** a model testing [the fix for a flawed pair](bad-block-stops-whole-shard.md).
- **How it showed:** the same block was bad on two nodes. The third returned after their logs had been cut, set its state aside, and took the snapshot with the hole. The group's rows were then only in its `.damaged` files.
- **Cause:** a block of rows could be mended only from the very same layer. The two had merged theirs since, so the third said that it lacked the block, though it had every row of it.
- **Fix:** before a block is given up, every node is asked for the rows between its first and last key, in whichever layers it has them (`layers/rebuild.rs`). The block is written again from those,
  but only if it then has its old checksum, or the whole layer has.
- **Not chosen:** having the third node refuse the snapshot. It cannot replay the log, so it would keep the rows and never be able to use them.
- **What failed:** the first request held keys as 128-bit numbers, which CBOR does not have. Only the test on whole nodes showed that.
- **Tests:** `a_node_that_can_no_longer_replay_the_log_still_gives_the_only_sound_rows`, `bad_rows_are_made_again_from_a_copy_that_has_them_in_other_layers` and `rows_that_have_changed_since_are_never_made_from_an_older_copy`.
  `so_it_does_after_the_others_have_gone_on_without_that_group` follows the order of the first story, which was also run again and passed.
- **Cost:** each pass of mending reads a bad layer up to once more for itself and once for each peer.
- **Left:** a block that also held a row from after the third node left is whole on no node, and still takes a backup.
