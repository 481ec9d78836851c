# A cut-off node showed anyone a group that had turned private, without end

- **Found by** a model reading the project's records.
- **How it showed:** half a minute after the change, a stranger still got the group's members and entries, as they were, from the node that was cut off.
- **Cause:** a public group needed no confirmation at all. We had read the fifth promise as requiring that, but it says only that reads may go on.
- **Fix:** the 25 seconds that bound a replica's texts also bound its belief that a group is public. After them it judges every asker as for a private group. The first try missed feeds, which let anyone in with no call.
- **Test:** `a_node_that_is_cut_off_takes_no_group_for_public_after_30_seconds_nor_does_its_relay`, which failed without the fix.
- **Cost:** without a majority, a public group can be read from the host for 25 seconds, and then only by members who were connected. A node that restarts alone serves none. Personal servers go on showing their own views, marked stale.

Thirteen tests read a node with no majority, as strangers. Eleven now read as the operator, and two as a member.
The random recoveries would have gone on passing while they saw fewer of the nodes' logs, so they read as the operator too.
