# The door still opened in three ways

**Found by** a model that tried to break [the first fix](two-changes-open-a-door.md) on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Turning approval on met a conflict with another's join limit. The post behind it was saved, and a stranger read it. | The first fix rejected tightenings too, and no text is guarded by a door. | A change that shuts the door is no conflict. |
| After a restore, a change to private and an end of approval added up again. | Under a seal every tightening passed unseen, and a returning door was ranked only against other doors. | A profile that leaves the group open with no approval is checked under a seal too. A returning end of approval has no effect beside a private, open profile. |
| On a line that stalled for under a second, both changes were saved. | The personal server refreshed its view, and then signed that as what the member saw. | It notes what it could show before the refresh, and says that if the change would replace the news, or open the group with it. |

The same tester found that `resend` undid a later ban, hiding or lifting of a timeout unasked. It now asks about a timeout that met a conflict, and about a ban, hiding or role that was rejected as changing nothing.

**Tests:** `shutting_the_door_is_no_conflict`, `nor_do_two_changes_add_up_across_a_loss`, `a_change_does_not_claim_to_have_seen_what_came_while_it_was_made` and `a_needless_unban_is_not_sent_again_over_a_later_ban`.

**Cost.** A change that turns approval on and sets a join limit can replace another's limit. A member whose server was behind can meet a conflict with a change that they had heard of elsewhere. After a loss, approval may have to be turned off again.

**What is left.** A change that shuts the door can still fail for another reason, such as a newer profile, and then holds back no post. A change between the web app's questions and its write also counted as seen, which [is fixed](change-after-the-question-counts-as-seen.md).

The first fix had also raised the [ranking test's](../ranking.md) excused outcomes that are too loose from 150 to 207, over 1,000 seeds, since lost tightenings with no proof met conflicts. Those now pass, and the count is 154.
