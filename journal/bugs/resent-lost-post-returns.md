# A lost post that was sent again could return as well

- **Found by** a model checking a record of clients' requests, as a lead from the code.
- **How it showed.** A member sent a lost reply again. A device that had been off delivered the old one when its parent came back, so the group had both, and retracting the copy left the old one.
- **Cause.** `resend` abandoned only a post that was stopped behind a change to private. A retraction signed nothing for a copy with no verdict.
- **Fix.** `resend` abandons a lost post, as [dismissing it](dismissed-returns.md) does. A retraction is signed for every copy whose record it erases.
- **Test.** `withheld::a_lost_post_that_is_sent_again_returns_from_no_device_and_is_retracted_with_its_copy`.
- **Cost.** One more edit. Lost revisions of the abandoned post return void, and their texts stay in `records`.
- **Not chosen.** To abandon every kind of lost edit. Abandoning a ban or a change to private frees the texts behind it, before its copy is saved.
- **Limit.** An old copy that reaches the host before the `abandon` is saved.
