# `flush` counted its debts before it knew them all

- **Found by:** a model reading the code, and at the same time one testing the clients and connectors.
- **How it showed:** `flush` exited with 0 while 30 saved posts were pending again after a restore. It also did while
  the host lacked an unhidden post's file, if the owner had left the group, whether or not they had joined again.
- **Cause:** It listed the pending edits before it reached the host, and then counted only texts whose edits had
  numbers. A new epoch's texts are listed by a task of their own, and so are those of a view that has skipped entries.
  Nothing lists those of a group that the member is not in.
- **Fix:** One read counts the texts, the edits that have yet to return, and all posts while the epoch's list is not
  made. `flush` first waits for the summary and the sweep that cover skipped entries, and offers all posts again in a
  group that the member is not in.
- **Test:** `flush_waits_for_what_is_lost_if_it_begins_before_its_server_hears_of_the_loss`,
  `flush_waits_for_an_unhiding_in_a_group_that_the_member_has_left` and `and_for_one_that_the_view_has_skipped`. A first
  try with one lost post passed without the fix, since that returned in time. The wait for a summary has no test of its
  own.
- **Cost:** In a group that the member is not in, each `flush` makes a call for every 256 posts and some for each post
  with files, and needs the host.
