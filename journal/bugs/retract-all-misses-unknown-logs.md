# `retract-all` exited with 0 and left posts in logs that its server did not know

- **Found by** a model that tested 0.3.0 on real processes.
- **How it showed.** It missed a private channel and a report on a new device, a private channel of a banned member, and with `--everywhere` a group that was joined on a lost device.
- **Cause.** It searched the logs that this server followed, or that a view which it happened to hold listed.
- **Fix.** It asks the host: for the group's core, for `listGroups` with `own` at that group's place if the member may not read the core, and for the whole list with `--everywhere`. If that answer is not fresh and complete, the logs count as unsearched.
- **Test.** `private_logs::retract_all_asks_the_host_for_the_logs_of_a_member_and_of_one_who_is_banned` and `retract_all_everywhere_reaches_a_group_that_was_joined_on_another_device`.
- **Cost.** `--everywhere` makes the host look at every group, and does not exit with 0 while any shard is without a majority or given up. What it knows of is retracted even so.
