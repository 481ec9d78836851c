# A storm did not drain, and a live edit waited for minutes

- **Found by** a run of `short-day` with seed 18: 191,214 edits had no verdict, and a live edit waited 173 s.
- **It showed** only where nodes were slow enough. On a faster machine that seed passed, and another built 150,000 views where 83,000 were wanted. `one-core-day` built 218,000 and was still at it.
- **Cause.** A view without frames is fresh for 10 s after it was asked for, and is then asked for again. A node kept a view in line for up to 45 s. Once the wait passed 10 s, views came stale
  and joined the line again, so the wait stayed that long. Views have twice the backlog's share of the budget. The loop is older than the fixes for order, whose cost only made the line longer.
  And while a view is stale, a live post is [held for its author's backlog](../members-order.md), which nothing hurried.
- **Fix.** A view whose turn comes after 5 s is not built. Its client is told to ask again, and keeps its turn (`read/turns.rs`). A live post hurries the backlog that it is held for.
- **That was not enough on one core.** The killed node came back to no senders, and used half its core. And carried copies that waited for their originals were tried 2,000 times a second.
  So a node with far more senders than the mean tells some to move (`admission/spread.rs`), and such backlog is tried ever more rarely.
- **Tests:** `a_long_line_builds_no_further_view_that_is_stale_when_it_comes` and `overload::a_crowd_of_senders_on_one_node_is_told_to_use_the_others` in the server;
  `order::a_live_post_that_waits_for_a_stale_view_hurries_the_backlog_ahead_of_it` and `outbox::backlog_that_waits_for_minutes_is_sent_ever_more_rarely` in the client.
- **Cost.** One or two refusals for each late view, and about 5,500 more handshakes in `short-day`. Backlog that has waited for minutes may go up to 15 s after it could have, if no view shows it the missing edit.
  A node of an earlier build logs a warning each second that a crowded one asks it for its count. [The timings](../past-runs.md#the-storms-views) show no loss.
- **Not chosen.** To have the reply say how long the call waited, since freshness would then rest on a server's clock. To refuse views sooner, since thousands would then poll.
- **Wrong guesses.** I looked for new work on the nodes, and the profile was flat. `views_taken` counts a view that came stale, so the report called them all useful.
  The first test passed without the fix, because the budget starts higher on a machine with more cores.
- **Left.** A storm still drains more slowly than at `930a6ef`: 27,000 edits a second against 43,000, in one pair of runs on a busy machine. The likely cause is that held edits cut runs short, which keeps their order.
  A connection's first view is built however late. `one-core-day` has little room, and failed on a machine whose disk and cores others were using.
- **The crowd's test failed once** in CI beside other work, and passed 45 reruns. Its crowd lasted only while the node was slower than the senders, who sent one backlog again and again: with senders that rested 1.5 s it took 29 s, not 3.
  That is the likely cause, though the failure was not repeated. The senders now send new edits to a paced group, so they wait whatever the node's speed.
