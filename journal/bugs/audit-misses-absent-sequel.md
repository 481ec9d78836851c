# An audit passed a log in which a retracted post stood

- **How it showed:** After a loss, a retraction returned before its post. A dishonest host gave the post its place, and left out [the entry that retracts it](retraction-returns-before-post.md). The audit said that the log was sound. Under version 6 of the rules it would have refused the post's entry.
- **Cause:** The audit checked each sequel that it met, but never asked whether one was missing.
- **Fix:** A command's entries share one time, and a checkpoint lies between commands. So at each change of time, and at the end, the audit fails if a returning edit is still owed its sequel.
- **Test:** `an_audit_finds_that_a_host_has_not_retracted_a_post_whose_retraction_was_back_first`.
- **Later:** The audit did not insist on the sequels that end invites. It now does at the same points, which `an_audit_finds_that_a_host_has_left_an_invite_standing_after_a_loss` tests.
- **What is left:** It takes the host's word for a seal, since the log does not show a loss. Nor can it check some logs of version 4, whose rules let a rejected edit leave a trace that no log has.
