# A node that is short of disk keeps its readers, and denies that new groups exist

**Found by** models testing for hangs, in `full-node-keeps-readers` and `full-node-unknown-group`.

**The cause:** such a follower takes no commands, and measured its lag against its own commit index, which stood still. So it fed readers from a log that no longer grew, took its catalog for current,
and answered 200 on `/ready`.

**The fix:** it lags as soon as its leader names an item that it has no room for, so other nodes answer its reads. While its catalog lags, an unknown group gets `no_majority` and `#unserved`.
`/ready` is 503 while the disk is short of room, or holds up the log, a command or a checkpoint.

**Tests:** `one_nearly_full_disk_keeps_no_client_waiting` and `a_follower_that_is_short_of_room_knows_that_it_is_behind_and_held_up`.

**The cost:** if every disk is nearly full, no node is ready, and a load balancer that goes by `/ready` takes them all out, though they could answer reads.
