# Replies waited for ever for a lost post that was dismissed

**Found by** a model testing the seal (dismissed-strands-replies).

**How it showed.** A member dismissed a lost reply. Another's reply to it stayed `lost` though everyone was back.

**Cause.** A returning edit waited for any edit that was not saved, even one that never could be. A dismissed edit was also never sent again, so it had no verdict.

**Fix.** Under version 4 of the rules, nothing waits for an edit that is rejected as `abandoned`: a reply stands alone, and the rest is void. A personal server sends a
lost edit once more when its abandonment is saved. In a later epoch abandonments return first, or the edit would be saved by its old proof.

**Tests.** `withheld::a_reply_returns_once_the_lost_post_that_it_answers_is_dismissed` and `sealing::nothing_waits_for_a_lost_post_that_its_own_author_has_abandoned`.

**Cost.** A memo for each abandonment. An audit sees no rejection, so it accepts a reply with no parent if anyone has abandoned that parent.

**Wrong guess.** The entry of the abandonment is not enough. An edit's id does not show its author, so any member could have cut the replies off another's lost post.
