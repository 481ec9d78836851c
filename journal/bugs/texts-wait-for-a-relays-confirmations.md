# After a fault, a missing text waited for several confirmations at a relay

**Seen:** on a crowded machine, `workloads/small/silence.toml` failed with "a body stayed unavailable for 5 s while its holder was reachable, and then came".

**Cause:** when relays began to keep texts, they also began to share a fetch among 2 readers, where it had taken 9.
A shared fetch waits for the node's confirmation and then for the feed's. It does both again if the node's reply was stale, or called a text withdrawn before some reader asked.
In one trace the relay had its reply after 0.5 s, and the reader after 4.4 s. A reader who asks by themselves waits for one confirmation, and takes the texts of a stale reply.

**Fix:** a reader who is looking at the group shares a fetch only where it has more than 8 readers, as before. Readers of resting groups still share from 2.

| Runs side by side, 14 to 18 on 8 cores of a busy machine | Failed |
|---|---|
| Before | 9 of 28 |
| After | 0 of 34 |
| The last release | 0 of 12 |

With 24 at once, 8 of 14 failed before, and 2 of 10 with the old threshold. In a still more crowded round of 24, the last release failed too.

We first suspected the clients' holding back while the host is late. The traces cleared it in these failures, since the views were still fresh when they asked.

**Left:** a crowd of more than 8 who are looking still took the slow way after a fault, until it [asked jointly](crowd-waits-for-an-unconfirmed-feed.md).

**Test:** `vanished_and_crawling_nodes_cost_time_but_no_promise`, which is unchanged, and shows this only on a crowded machine. The test of a kept text in `tests/server/mirror.rs` now has a crowd.
