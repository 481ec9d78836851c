# A node that hears the others late serves without an acknowledged revocation or order

**Open.** A lease was tried and undone. The story is `bursts-pass-the-lease`.

**Found by** models checking their records of clients' requests. These were what [revoked-passes-broken-link](revoked-passes-broken-link.md), [purged-passes-broken-link](purged-passes-broken-link.md) and
[frozen-node-admits-revoked](frozen-node-admits-revoked.md) had left.

| How it showed | Cause | State |
|---|---|---|
| A node that no other reached within 2 s admitted a revoked device, or served a purged text as fresh, after the acknowledgment. | The acknowledgment gives up on such a node, and the node asks again only after a link opens, after a freeze, or every 5 s. | Open. |
| An edit in a node's first moment passed a suspension. | It was screened on arrival, and then waited only for the revocations. | Narrowed: it is screened again as it is proposed, which has no test of its own. It still does not wait for the orders. |
| By reading: a node that has just started can give a purged text in a stale reply. | The confirmation that lets a replica give bodies does not wait for the orders. | Open. |
| By reading: a frame goes out after 1 s, whether or not the node has been told. | The wait's result is dropped. | Open. |
| Once, after a power cut and an old disk's return, a node gave a revoked device fresh reads for 2 s. | Not proved. A node confirmed a revocation from memory, and stored its list up to 100 ms later. After a power cut no list need have had it until its own shard had a leader and had replayed it, and other shards serve before that. | A node stores the list before it confirms, at the cost of one more sync: `revoked::a_revocation_is_on_a_disk_apart_from_its_log_*`. The case was never repeated, so it stays a known issue. |

**The lease that failed** (f2f91d2). A node proposed, sent a frame or confirmed a read only on the word of half of the nodes that it heard, asked for at most 2 s before the request came.
If any node had not confirmed an order or a revocation, the acknowledgment waited that out. A model testing it on slow lines found two faults, both from counting the peers that are heard just now.

- **It stopped sound groups.** With four nodes in three zones, and 4 s each way to the zone with two, a sound node always needed a slow one's word. Each batch was given up after 5 s, and its retry began the wait anew.
  Nothing was saved in 56 s, though the group's leader and majority were in the sound zones. Without the lease each post took under 0.1 s.
- **It held only on an even line.** A peer counts as unheard after 350 ms, but a leader stays one for 1 s. Between two bursts a late leader heard nobody, needed no word, and saved 4 of a revoked device's 11 posts. Without the lease all 11 are saved.

Its two tests went with it: `links::a_node_that_hears_the_others_late_*` and `barring::a_node_that_was_down_at_a_suspension_*`.
The word of a majority of the shard's own replicas might mend both faults. There was no time to try that on the path of every edit.

**What cannot be had.** Nodes that hear only each other cannot tell a split from the death of the rest, and those who acknowledge cannot either. A group whose replicas are all on that side is promised to go on, so it goes on
without the order until the split ends. Only a lease from a majority of all nodes would stop it, along with every group of a cluster that has lost half of its nodes.
A node that is cut off from all others may give a purged text in replies that are marked stale, for the 25 s that also bound a retraction.
