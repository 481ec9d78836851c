# A node that is short of disk keeps its readers, and denies that new groups exist

**Found by** models testing for hangs, in `full-node-keeps-readers` and `full-node-unknown-group`.

**The cause:** such a follower takes no commands, and measured its lag against its own commit index, which stood still. So it fed readers from a log that no longer grew, took its catalog for current,
and answered 200 on `/ready`.

**The fix:** it lags as soon as its leader names an item that it has no room for, so other nodes answer its reads. While its catalog lags, an unknown group gets `no_majority` and `#unserved`.
`/ready` is 503 while the disk is short of room, or holds up the log, a command or a checkpoint.

**Tests:** `one_nearly_full_disk_keeps_no_client_waiting` and `a_follower_that_is_short_of_room_knows_that_it_is_behind_and_held_up`.

**What a second tester found in the fix.** With every disk nearly full no node was ready, so a load balancer stopped all reads (`low-disks-stop-reads`). A balancer now [has a check of its own](balancer-drops-all-nodes.md).
And `listGroups` names no group, so it brought no `#unserved` (`full-node-keeps-finder`). It does now. The tests are `nearly_full_disks_refuse_writes_until_there_is_room` and `a_node_says_so_if_it_cannot_list_the_groups`.
