# A node that heard the others late served without an acknowledged revocation or order

**Found by** models checking their records of clients' requests. These were what [revoked-passes-broken-link](revoked-passes-broken-link.md), [purged-passes-broken-link](purged-passes-broken-link.md) and
[frozen-node-admits-revoked](frozen-node-admits-revoked.md) had left.

| How it showed | Cause | Fix |
|---|---|---|
| A node that no other reached within 2 s admitted a revoked device, or served a purged text as fresh, for up to 5 s after the acknowledgment. | The acknowledgment gave up on such a node, and the node asked again only after a link opened, after a freeze, or every 5 s. | A lease, below. |
| An edit in a node's first moment passed a suspension. | It was screened on arrival, and then waited only for the revocations. | It waits for the orders too, and is screened again as it is proposed. |
| By reading: a node that had just started could give a purged text in a stale reply. | The confirmation that lets a replica give bodies did not wait for the orders. | It does. |
| By reading: a frame went out after 1 s, whether or not the node had been told. | The wait's result was dropped. | It waits until it is told. |
| Once, after a power cut and an old disk's return, a node gave a revoked device fresh reads for 2 s. | Not proved. A node confirmed a revocation from memory, and stored its list up to 100 ms later. After a power cut no list need have had it until its own shard had a leader and had replayed it, and other shards serve before that. | A node stores the list before it confirms. |

**The lease.** A node proposes, sends a frame or confirms a read only on the word of half of the nodes that it hears, which it asked for at most 2 s before the request came. A proposal needs its leader's word too.
If any node has not confirmed an order or a revocation, the acknowledgment waits until 2.1 s after the others did. This replaced the spells, and the watch for freezes. The messages are the same as before.

We had rejected an expiring word, since a slow network would confirm no reads. That is so only if its age is counted to the present. Counted to the request's coming, the next answer always does, however late it is.

**Tests.** `links::a_node_that_hears_the_others_late_*`, `barring::a_node_that_was_down_at_a_suspension_*` and `revoked::a_revocation_is_on_a_disk_apart_from_its_log_*`.

**Cost.** While any node is down or out of reach, each order and each revocation is acknowledged 2.1 s later, though it is in force at once. A revocation waits for one more sync. Each node asks each other twice a second,
where it asked every 5 s. Where a round trip takes over 1.5 s, edits and frames wait for the rest of one.

**What cannot be had.** Nodes that hear only each other cannot tell a split from the death of the rest, and those who acknowledge cannot either. A group whose replicas are all on that side is promised to go on, so it goes on
without the order until the split ends. Only a lease from a majority of all nodes would stop it, along with every group of a cluster that has lost half of its nodes.

**Left.** The case of the power cut was never repeated, so it stays a known issue. A node that is cut off from all others may give a purged text in replies that are marked stale, for the 25 s that also bound a retraction. An entry can be read in its own group's log before it is acknowledged.
