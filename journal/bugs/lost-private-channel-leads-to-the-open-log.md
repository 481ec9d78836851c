# While a private channel was lost, edits for it went to its group's log

**Found by** the test of pairs, with seeds 105 and 121, once it had a private channel that a restore could lose.

- **Seed 121.** The restore lost the renaming of `general` and the private channel that then took that name. A member posted to `general` before those edits were back, and the text was saved in the open channel.
- **Seed 105.** A moderator hid a post with `--group` while its channel's log was gone. The post was found nowhere, so the edit went to the group's log, and waited there for ever.

**The cause** of both was that a personal server took "not known to be private" for "open".

**The fix.** A member who is in a private channel that the group no longer lists cannot post to an open channel by that name. An edit that names a post needs the post to be found, if the member has a private channel in that group.

**What is left.** If the private channel itself survives and only an exchange of names is lost, a name means what the view shows. So it does on a device that never saw the channel. The web app names channels by their ids.

**Test:** `private_channels::while_it_is_lost_nothing_that_is_meant_for_it_goes_to_the_groups_own_log`.
