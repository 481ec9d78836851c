# A server handed a private text to the peer whom its member had just banned

- **Found by** a model testing the clients.
- **It showed** on the banned peer's disk, after a sync with no host in reach.
- **Cause.** A post whose `after` is the ban was given to carriers, since the host keeps those two in order. Nothing asked who the carrier was.
- **Fix.** No text goes to a peer whom the member has banned or removed by an edit that their view does not show yet. That covers earlier posts too, which the ban may pass.
- **Test:** e2e `carriers::a_peer_is_given_no_text_by_a_member_who_has_just_banned_them`.
- **Cost.** One pass over the member's edits in a sync in which they have a text to give.
