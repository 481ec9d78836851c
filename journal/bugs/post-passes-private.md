# After a restore, a post was saved ahead of its author's change to private

**Found by** a model testing the seal (post-passes-private), and one testing members' servers (report-frees-posts, lost-private-not-synced). The order of waves came from reading.

**How it showed.** A change to private waited for an absent moderator's lost change of the profile. Its author's next post was saved in the public group, and a stranger read it.

**Cause.** Four ways led round the outbox's rule that a text waits for such a change.

- A text whose `after` was the change was left to the host to hold, and the personal server then unchained it.
- Before it reported to a seal, the server sent the change ahead, and dropped it from the order to do so.
- A paired device stored a `lost` change and never put it in its order.
- A returning post with a proof went in an earlier wave than a closing with none.

**Fix.** The client holds every text until each earlier ban, removal, revocation or change to private has a verdict, whatever its chain. A change that is sent ahead or
synced as `lost` keeps its place. A text that waits for a `lost` change is listed as `lost` too, and returns with it. If the change is rejected in the end, the text is not sent.

Holding posts for every profile that is not public would stop them for good in a private group whose description had merely been changed (lost-about-blocks-posts). So a `lost`
profile lets them go if the group is private now and the profile that it replaces is known to have been.

**Tests.** In `stranded`, `posts_wait_for_a_lost_change_to_private_…` and `posts_are_not_sent_if_…`. No test covers the waves.

**Cost.** A post that is written straight after a ban or the like waits a round trip. Behind a profile that only restates privacy, posts wait the 45 seconds until that is `lost`.

**Wrong guesses.** The first fix let a device send a post that it had synced as `lost`, since returning edits stand ahead of a new change to private. That the group is private now is not enough: an absent moderator's lost edit may have made it public. The blocked posts did not show at first, because the second fault hid them.

## A lost post was held behind a later change to private

**Found by** a model testing peers (earlier-post-held-by-lost-private). A reply stayed `lost` after its parent had returned, for as long as a change to private that was written after it did.

**Cause.** A lost text that is sent again was put behind all of its author's edits, whenever it was written.

**Fix.** It is not if every undecided closing comes after it, both in this server's order and by the clocks. With closings on both sides it still waits for all of them.

**Test.** `stranded::a_lost_change_to_private_holds_back_no_lost_post_that_was_written_before_it`. **Cost.** One or two queries for each lost text that is sent again.
