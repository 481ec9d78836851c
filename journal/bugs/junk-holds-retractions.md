# A stranger's padded retractions made members' retractions `busy`

**Found by** a model reading admission, and then shown on real processes. While 100 connections sent retractions with junk bodies of several sizes, 8 of a member's 100 got `busy`.

**The cause:** any run of withdrawals is urgent, whatever is attached to it, and nothing is checked until its turn. A connection with nothing waiting could take a megabyte of the part of the
budget that is kept for small senders. And a group with 8 MiB waiting took nothing from anyone.

**The fix:** the last quarter of each urgent budget is for connections with at most 4 KiB in it, and a full group still takes one such run from each connection.

**A wrong guess:** junk of one size showed nothing, since a plain retraction fitted into the gap that it left. To drop the bodies would not do, since a run can be padded in other ways.

**Tests:** `a_flood_of_bulky_retractions_leaves_room_for_a_plain_one` and `a_group_that_is_full_of_junk_still_takes_one_plain_retraction_from_each_sender`.

**The cost:** long runs of retractions have three quarters of the memory that they had.

## Enough connections filled the rest

**How it showed:** that last quarter holds 1,024 runs of 4 KiB. While 6,000 connections sent strangers' well-signed retractions of 3.4 KB to one node of three, 34 of a member's 52 got `busy`
([the flood](../experiments/admission/retraction-flood.patch)). Two floods from 3,000 connections showed nothing: the gates emptied the queue too fast.

**The fix:** no shared pool can be safe from enough connections, so each has a place of its own. A plain urgent run from a connection with none unanswered is let in beyond the budget.
Such a run does not outlast its connection, or dialling again and again would take memory without bound. An honest run of over about 35 retractions is not plain, and could have been refused for ever.
So after `busy` the client makes its next urgent run a short one. In three runs of the same flood, none of the member's 24 retractions got `busy`, and the slowest took 4 s.

**Tests:** `however_many_flood_each_sender_has_room_for_one_plain_retraction_and_no_more`, `a_retraction_outlasts_its_sender_only_within_the_budget` and
`many_retractions_get_into_a_flooded_server_that_takes_only_plain_runs`. The flood is not among the tests, since it needs 12,000 descriptors and many cores.

**The cost:** up to 4 KiB for each connection in each urgent class, and one more signature after each `busy`. A retraction still waits for one turn of each flooding connection, which took seconds.
A flood so large that a round of turns takes 30 s would send it back as `busy`. A carried run cannot be shortened, and a client of an earlier release does not shorten its own.
