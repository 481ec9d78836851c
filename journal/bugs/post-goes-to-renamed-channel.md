# A post by name went to the channel that had just lost the name

- **Found by:** a model testing personal servers, which saw it once.
- **How it showed:** A moderator renamed "general" and made a new one. A post to "general" seconds later went to the old channel, from a server that had set the group aside.
- **Cause:** Such a group, like any that rests, hears of changes only with the next poll. It counts as current for ten seconds all the same.
- **Fix:** A post by name to a resting group asks the host for the core. It opens the group only if the name now means another channel.
  The first fix took a group as awake once someone began to read it, and a model testing the fix posted within that round trip. It now rests until a later head is confirmed.
- **Test:** `a_post_by_name_goes_to_the_channel_that_has_just_taken_the_name`, and `a_group_that_wakes_rests_until_what_was_held_back_has_come`.
- **Cost:** One call for such a post. The web app names channels by their ids, and makes none.
  That call's 555 bytes took the test of a group that is set aside past its 10,000. It now posts by the channel's id, and the post by name has a bound of its own.
