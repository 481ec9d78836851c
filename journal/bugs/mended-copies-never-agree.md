# A shard stopped for good when a stopped group was mended

- **Found by** CI under heavy load, in `nor_do_rows_that_no_running_node_has`.
- **How it showed:** the sound node returned and mended the others, and then the shard took no more edits. With 44 copies of the test on four cores, 18 ended like that.
- **A wrong guess:** that this was [the sound copy's death](prevailing-node-dies-and-shard-stops.md). All three nodes were up.
- **Cause:** a mended copy took up its group at whichever command came next. Two copies did so at different commands, and the third had never stopped the group.
  All three were right, but had three different hashes of their results, so none could ever have a majority.
- **Fix:** a group is taken up only at an empty command, which the leader proposes once it has the rows. A mark also says where its copy stopped and took up groups.
  If results stay unagreed, a copy that differs in that from the leader's takes the leader's snapshot.
- **Tests:** `copies_that_are_mended_at_different_times_take_up_their_group_at_the_same_command`, and the simulator's `copies_that_took_up_a_group_at_different_places_give_way_to_the_leaders`.
- **Cost:** a mark is one byte longer. A group that was mended on a follower waits until the leader is mended too, or has handed over.
