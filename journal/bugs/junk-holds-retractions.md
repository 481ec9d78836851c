# A stranger's padded retractions made members' retractions `busy`

**Found by** a model reading admission, and then shown on real processes. While 100 connections sent retractions with junk bodies of several sizes, 8 of a member's 100 got `busy`.

**The cause:** any run of withdrawals is urgent, whatever is attached to it, and nothing is checked until its turn. A connection with nothing waiting could take a megabyte of the part of the
budget that is kept for small senders. And a group with 8 MiB waiting took nothing from anyone.

**The fix:** the last quarter of each urgent budget is for connections with at most 4 KiB in it, and a full group still takes one such run from each connection.

**A wrong guess:** junk of one size showed nothing, since a plain retraction fitted into the gap that it left. To drop the bodies would not do, since a run can be padded in other ways.

**Tests:** `a_flood_of_bulky_retractions_leaves_room_for_a_plain_one` and `a_group_that_is_full_of_junk_still_takes_one_plain_retraction_from_each_sender`.

**The cost:** long runs of retractions have three quarters of the memory that they had. A flood over 1,000 connections or more can still fill the rest.
