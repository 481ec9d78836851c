# `follow` printed a text that was being retracted, and blanked texts that stood

- **Found by** a model testing the clients: `follow-prints-pending-retracted` and `follow-blanks-after-unban`.
- **Cause.** The list of withdrawals for late lines came from the log alone, and nothing ever left it.
- **Fix.** It also has each post that the server erases for a retraction that the log lacks. An unhiding or an unban takes its withdrawal off.
- **Tests.** `a_follower_that_stalls_prints_no_text_whose_retraction_is_still_pending` and `a_hiding_or_ban_that_was_lifted_takes_no_later_text_from_a_follower`, in `lagging.rs`.
- **Cost.** None.
