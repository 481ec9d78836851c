# A post that was hidden and shown again lost its text

- **Found by:** a model reading the project's own records.
- **How it showed:** A moderator hid a post by mistake and showed it again. It was blank until its owner returned, and for good otherwise: 28 posts in one run. Both checkers excused that.
- **Cause:** The caches treated a hiding as a retraction, though it can be undone.
- **Fix:** Replicas keep a hidden post's text and files, as they already kept those that a ban hides, and the door gives them to nobody. A retraction or a purge erases them. Both checkers now demand them on the replicas.
  The rule that refused an offer until an unhiding's mark was stored is gone.
- **Test:** `a_hidden_post_is_given_to_nobody_and_is_whole_when_shown_again_while_its_owner_is_away`. The tests that used a hiding to empty the caches now empty them directly, and those of erasure retract the post.
- **Cost:** Hiding no longer takes a text off the nodes' disks, which the documents had promised. What must go needs the operator's `purge`. Posts that an earlier release hid still depend on their owners.
- **What was nearly missed:** A frame took a text's presence in the cache as proof that its post stands. It now does so only for entries after the group's last hiding.
- **Not chosen:** Keeping the text encrypted would only look like erasure, since the nodes would have the key.
