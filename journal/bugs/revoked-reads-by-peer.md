# A revoked device read a private group through a peer

**Found by** a model testing revocations.

**How it showed.** The host refused the device in a group whose log lacked the revocation, but a fellow member's server gave it new posts.

**Cause.** Peers ask `getMembers {did, key}`, which looked only at the group's own tombstones.

**Fix.** It also looks at the host's list of revoked devices.

**Test.** `revoked::a_peer_who_asks_is_told_of_a_revocation_in_another_group`.
