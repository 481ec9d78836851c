# A withdrawn post had no verdict while another post of its run waited for a bad block

**Found by** a model testing damaged disks. The story was a known issue.

**The cause:** a leader proposed a run whole or not at all. One post that needed a lost page kept the others from their verdicts, though they were retracted and needed none.

**The fix:** the leader proposes such a run with only those posts picked that are barred or decided (`DeadEnds::remainder`). The rest are told to wait.

**Test:** `damage::a_post_that_needs_a_block_that_no_node_has_waits_and_stops_nothing_else`.

**Cost:** such a run is decoded once more for each try. Its other edits still wait with the post, so they keep their order.
