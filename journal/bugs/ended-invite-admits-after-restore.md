# An invite that had ended admitted a stranger after a restore

- **Found by:** a model testing members' return after a loss (`ended-invite-admits-after-restore`).
- **How it showed:** The owner took a moderator's role, which ended their invite, and an admin gave the role back. After a restore the admin returned first. With everyone back, a stranger joined the private group by that invite.
- **Cause:** Only the effect of an entry ends invites, and a taking that returns after the later giving is void.
- **Fix:** In a group that has had a loss, a new join looks at each returned edit since its invite that set the maker's standing, roles or the owner. It is rejected if the maker had no right to invite at the place of any. That holds from version 6 of the rules.
- **Test:** `an_invite_that_ended_with_its_makers_right_stays_so_whoever_returns_first`, which failed before.
- **Cost:** Such a join reads a row or two for each role. While the giving of a second role is still lost, a sound invite can be refused.
- **What is left:** The invite is still listed, since a void entry cannot change the core.
