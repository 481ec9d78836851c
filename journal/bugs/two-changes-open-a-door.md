# Two safe changes added up to an open door

**Found by** a model testing the web app in a browser. An owner made a group private, while an offline moderator turned approval off. Both were saved, nobody was asked, and a
stranger joined and read. In the same way a week's timeout became a minute, and half of one moderator's limits replaced another's.

**The cause:** `setDoor`, `limitChannel` and `timeout` named nothing that they replaced, and `setProfile` named only the profile.

**The fix:** each says what its author `saw`, and from version 6 of the rules is a `conflict` if that has moved on. Privacy and the door are one thing, and so are a channel's two limits.
They are compared by value, since readers verify the pages, and those could not gain a version. An edit that says nothing may loosen only what its own key set last.

**Tests:** the rules' `sight.rs`, the browser's `conflicts.test.js`, and `a_moderators_offline_changes_build_on_each_other`. Both checkers model the rule.

**What lost.** Rejecting every loosening that says nothing would have stopped an older server from lifting its own timeout.

**Cost**

- A moderator on an earlier release cannot lift what another device set until they upgrade.
- A tightening meets a conflict too, unless it shuts the door or follows a loss. Its author must send it again.
- An earlier release cannot make a group private and leave it open, once another device has turned approval off. It must also turn `open` off, or upgrade.
- A peer on an earlier release cannot read such an edit, so it is given none (`a_peer_of_an_earlier_release_is_given_only_the_edits_that_it_can_read`). The first
  version of this fix gave it one, which would have ended every sync with an older paired device for good. Such a device is still refused while a change to private is pending, since it would send the posts behind that.

**What is left.** The earlier rules did not note who set what, so the owner's own old server may lift a limit from before the upgrade unseen. A server whose host is older
says nothing of what it saw, since the edit would wait for the host's upgrade. Saving two forms at once still makes two edits, with a verdict for each.
