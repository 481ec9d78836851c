# A hide by a moderator outside a private channel stayed pending for ever

- **Found by:** a model that [checked private channels](../checking-private-channels.md) from outside.
- **How it showed:** A report gave a moderator the address of a post in a channel that they were not in. `hide URI --group GROUP` stayed pending until they abandoned it.
- **Cause:** A post had to be found first only if the member was in a private channel. For anyone else the edit went to the group's log, which waited for a post that would never come.
- **Fix:** In a group that has any private channel, an edit that would wait for a post is refused unless that post is found. This covers pins, reactions and replies too. A retraction and a report wait for nothing, and are still taken. The host cannot give the verdict, since that would tell an outsider which posts the channel has.
- **Cost:** Offline in such a group, a member can act only on posts that their server holds.
- **Test:** `private_channels::a_moderator_outside_it_is_told_that_they_cannot_hide_a_post_there`.
