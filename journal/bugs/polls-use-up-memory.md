# One connection's polls take gigabytes

**Found by** a model testing nodes with bad input, in `polls-use-up-memory`. A client with no pass sent polls for summaries of a private group, and did not wait for their answers. Some 50 MB of them took a node past 4 GiB in 14 s.

**The cause:** each summary spawned its check of access as a task that nobody held or counted. The next poll dropped the summary, and the task stayed in line for 10 s.
The same mistake stood in five more places: a follow's check, its reads of the log, the pump of each group that was named (even one that does not exist), a relay's question of which nodes hold that group,
and the feeds that gather for a round of polls.

**The fix:** a follow or a summary starts a task only as an *errand* (`read/errands.rs`). A connection has 64 places for checks and openings of feeds, and 16 for reads of the log.
An errand keeps its place until it is over, and is cut short when its connection ends. Whatever waits for a place belongs to the connection, and goes with its request.
Follows, summaries and probes now count against the listener's 256 MiB, beyond 256 KiB for each connection. A crowd's joint call for bodies ends with its last asker.

**Tests:** `tests/server/floods.rs`, and the one in `read/errands.rs`. The story now ends at 56 MiB on a node and 45 MiB on a relay, after 116 MB of polls.
Floods of 6 s with polls, follows, probes, calls, submissions, holds, pings and `#locate`, for real and for made-up groups, took no node or relay past 200 MiB.

**A design that lost:** to abort the task with its request. On a relay the call is upstream by then, so a client could have filled the link that all clients share by taking requests back.

**The cost:** a connection that follows over 64 groups at once has them opened and checked 64 at a time. One that follows thousands may be the first to be closed when the listener runs out of room.
