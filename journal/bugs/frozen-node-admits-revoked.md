# A node that had been away let a revoked device write and read

**Found by** a model checking its record of clients' requests (frozen-node-admits-revoked, restarted-node-admits-revoked, frozen-node-serves-revoked,
revoked-reads-by-housemate, restarted-node-serves-purged).

**How it showed.** In a group whose own log lacked the revocation, a stolen laptop handed the group to an accomplice through a node that was waking, and read
a later private post. On a shared personal server, a revoked device went on reading what a housemate's pass brought in.

**Cause.** A node went by its own list of revoked devices, and served before it had asked for what it missed. A personal server ended an admission only at an
entry of that group.

**Fix.** After a link opens or the node has been frozen, it proposes nothing until the shard's leader has sent its list, and marks a run only as it proposes it. A confirmed
read, a frame and a leader's own proposals wait for half of the peers that the node hears. The first two also wait for those peers' orders, since a node that had just
started served a purged text. A shared personal server asks the host about each admitted
device every few seconds, and ends all of that member's admissions if it is refused.

**Tests.** `revoked::a_node_that_was_down_at_a_revocation_…`, `a_node_that_was_down_at_a_purge_…`, and in `keys::revoking` `a_node_that_was_frozen_…` and `a_revoked_device_is_shown_no_private_group_…`.

**Cost.** A look at the clock and a lock for each batch, frame and round of confirming. A round trip, and up to 10 ms more for edits, after any link opens. A shared
server makes a call for each member every six seconds, and at most 100 a second.

**Wrong guess.** A lease from a majority of all nodes would stop a group whose own replicas are well. Marking runs again at the leader would have it decode every run.

**Since.** A [lease](late-node-admits-revoked.md) covers a node that is late, and edits wait for suspensions too.
