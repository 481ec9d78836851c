# The overload goes on after a storm has drained

**Found by** a model running a storm among 16,000 connected personal servers on nodes of one core, in `storm-never-ends`. The backlog drained in 80 s, but the relays went on refusing 3,000 reads a second.
Returning servers got no views, and readers who had changed relay showed retracted posts for minutes, marked stale.

**The cause** was five loops, in each of which a delay or a refusal made more work.

| Loop | Fix | Test |
|---|---|---|
| Each sweep decoded the log from its author's first post to the head. The longer thousands of them waited, the more each had to read. | A node notes who wrote each post once for all askers (`read/authors.rs`), and reads only the blocks with the asker's. | `the_log_is_searched_once_however_many_authors_ask` |
| A sweep that was refused or went stale began again. | It goes on from its cursor. | `a_sweep_that_was_refused_goes_on_unless_it_would_miss_something` |
| Sweeps passed the relay's limit on calls, and filled the node's line that checks of access stood in. | A relay has 32 upstream at once, and a node has a line for them. | `a_crowds_sweeps_wait_at_the_relay_and_not_at_the_node` |
| A check that had waited 5 s was refused, and came back. A reader who was watching then moved, and needed another. | Checks have their own line, link and threads, at the priority of edits. A relay never refuses one. Those of readers who are in already, or who repeat their probes, go first. | The other two in `tests/server/jams.rs`, and the one in `upstream/calling.rs` |
| A reply that went stale by waiting moved a relay's whole load to the next node. | Only a prompt stale reply does. A wait at the relay makes no reply stale, since all is confirmed after it. | `a_stale_reply_moves_the_load_unless_it_is_stale_from_waiting` |

With those gone, a sixth showed: [a poll that was too long](poll-too-long.md).

**The cost:** checks of access compete with live edits for a node's cores. A node keeps up to 32 MiB of notes on authors, and a relay has one more connection to each upstream.

## Every run

All were on ten cores of a machine whose other cores were busy.

| Code | Seed | Result | Returning servers have their views, p99 | Slowest retraction for a reader, and for a personal server |
|---|---|---|---|---|
| 0.2.0 | 1 | Failed 3 of 5 limits. 86 views did not settle, and 50 readers jumped. | 187 s | Never, 179 s |
| The five fixes | 1 | Failed: every limit was met, but the largest server's view did not settle, because of its poll. | 11 s | 1.8 s, 27 s |
| All six | 7203 | Passed | 16 s | 3.2 s, 30.2 s |
