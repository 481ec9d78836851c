# Posts were published when the change to private ahead of them was rejected

- **Found by** a model testing as a member.
- **It showed** with no fault. One offline device changed the About, and another made the group private and posted. The change to private was a `conflict`, and a stranger read the post.
- **Cause.** A post waited for that change to have a verdict, of either kind.
- **Fix.** A personal server does not send the posts and revisions that are pending behind such a change, unless its view shows that the group is private anyway. They are listed as rejected (`refused`),
  in the transaction that stores the verdict, and `resend` sends each. One that a paired device hands over later is known by its chain (`link/exposed.rs`).
- **Tests:** e2e `offline::order::posts_are_not_sent_when_going_private_is_rejected_and_can_be_sent_again`, and the one after it.
- **What failed.** A model that tested the first fix found three bugs in it, which the last three tests of that file show. It went by a view that might be far behind, and so freed a post (stale-view-frees-posts)
  or stopped one needlessly (stale-view-refuses-posts). The verdict is now taken in only once the view has the conflicting entry, or is fresh; with no host in reach, the posts are stopped.
  A pin of a stopped post waited for ever (pin-of-unsent-post-waits), and is now stopped with it. A restart stopped posts that were written after another device had reported the rejection (restart-refuses-later-posts).
- **A fourth** (unsent-post-shows-twice): one device stopped a post that the other still sent, so `resend` doubled it. `resend` now abandons the first copy. The other device can still get that saved before the abandonment.
- **Cost.** Those posts must be sent again by hand. One more query for each thousand edits of another device.
- **Not chosen.** To hold them until the member acts, since the change that is sent again would wait behind them. To have the host reject them, since it keeps no rejected edit, and a post need not have that change as its `after`.
- **Limits.** See [the same rule for bans](rejected-ban-frees-posts.md), which closed the gaps for paired devices and crashes.

A model that tested the second fix found posts refused in a group that was always private, when a carrier brought the rejection of a change to its About (`private-group-refuses-posts`).
With a view that says private, a receipt of a `conflict` now waits until the view has caught up, with or without a host
(`behind_peers::a_post_to_a_private_group_outlasts_a_carriers_word_that_a_change_of_its_about_was_rejected`). A paired device's word now waits too.
Other reasons do not: a first fix put those off too, and they then waited for the host (`put-off-verdict-blocks-carrier`).
