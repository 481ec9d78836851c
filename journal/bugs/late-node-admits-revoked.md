# A node that heard the others late served without an acknowledged revocation or order

**Found by** models checking their records of clients' requests. These were what [revoked-passes-broken-link](revoked-passes-broken-link.md), [purged-passes-broken-link](purged-passes-broken-link.md) and
[frozen-node-admits-revoked](frozen-node-admits-revoked.md) had left. The tests are the server's.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node that no other reached within 2 s admitted a revoked device, or served a purged text as fresh, after the acknowledgment. With a lag of 7 s, 11 of 11 posts were saved. | The acknowledgment gave up on such a node, and the node noticed nothing. | The lease below. None of the 11 is saved. | `lagging::*_late_admits_no_device_*`, on a steady line and in bursts |
| An edit in a node's first moment passed a suspension. | It was screened on arrival, and then waited only for the revocations. | It waits for the orders too, and is screened again as it is proposed. | `lagging::*_down_at_a_suspension_*` |
| A node that had just started gave a purged text in a stale reply. | The confirmation that lets a replica give bodies did not wait for the orders. | It does. | `lagging::*_down_at_a_purge_*` |
| A frame went out after 1 s, whether or not the node had been told. | The wait's result was dropped. | A private group's frame waits up to 4 s, and is then dropped and fetched again. A public group's does not wait. | `lagging::*_late_feeds_no_device_*` |
| Once, after a power cut and an old disk's return, a node gave a revoked device fresh reads for 2 s. | Not proved. A node confirmed a revocation from memory, and stored its list up to 100 ms later. After a power cut no list need have had it until its own shard had a leader and had replayed it, and other shards serve before that. | A node stores the list before it confirms, at the cost of one more sync. The case was never repeated, so it stays a known issue. | `revoked::a_revocation_is_on_a_disk_apart_from_its_log_*` |

**The lease** (`node/revocations/lease.rs`). A node proposes, confirms a read or sends a private frame only on the word of a majority of that shard's own voters, asked for at most 3 s before the request came.
If any node has not confirmed an order or a revocation, the acknowledgment waits that out. The shard needs that majority anyway, so other nodes' slowness does not stop it: `lagging::a_slow_zone_stops_no_group_*`.
A replica passes its lease on, so one link is enough: `lagging::a_node_that_reaches_only_a_groups_leader_*`.

**Cost.** While any node is down or silent, an order or a revocation is acknowledged 3 to 5 s later. Each node asks each other about twice a second, where it asked every 5 s, and the answer extends the unreleased links 5.
Each batch and each read looks up the lease, which takes no round trip unless one takes over 2.5 s. A private group's feed gets no new frame from 3 s after its majority is lost.

**What failed.**

- **The first lease** (f2f91d2) took the word of half of the nodes that were heard just now, and was undone. With four nodes in three zones, and 4 s each way to the zone with two, a sound node always needed a slow one's word, and nothing was saved in 56 s.
  And between two bursts of a congested line, a late leader heard nobody, needed no word, and saved 4 of a revoked device's 11 posts.
- **Only passed-on leases for a node with no replica.** Those are two round trips old. With 1.1 s each way on every line such a node saved nothing, where it had taken 4.6 s. It now also counts the shard's nodes itself.

**What cannot be had.** Nodes that hear only each other in time cannot tell a split from the death of the rest, and those who acknowledge cannot either. A group whose majority is on that side is promised to go on, so it goes on
without the order until the news arrives. Only a lease from a majority of all nodes would stop it, along with every group of a cluster that has lost half of its nodes.
A node that is cut off or late may give a purged text in replies that are marked stale, for the 25 s that also bound a retraction.
