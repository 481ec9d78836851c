# A former holder who was cut off kept a private channel's view

- **Found by:** a model testing private channels, as a lead.
- **How it showed:** A peer brought the entry that took the member's role. They could still read the channel's texts, and no retraction would reach that view.
- **Cause:** Only the host's refusal, or an entry in the channel's own log, ended the view. A peer gives that log to nobody who has lost it.
- **Fix:** After a peer's entries that touch roles or standings, each member's row is checked against the group's private logs. One who may no longer read is shut out, and the view is erased with the last of them.
- **Test:** `a_holder_who_hears_only_from_a_peer_that_their_role_is_taken_loses_the_channel`, which failed before.
- **What is left:** A view that lacks the member's row, as past a group's first 2,048 members, learns only of their leaving or ban that way.
