# The log stored an edit that its author did not sign

- **Found by:** the random test of disasters.
- **How it showed:** `audit` failed in four of eight runs.
- **Cause:** A reply whose parent had returned void was packed without its parent's id.
- **Fix:** Such a reply is kept whole. A log that already has one cannot be mended.
- **Test:** `a_reply_whose_parent_returns_void_is_stored_as_it_was_signed`.
- **Cost:** None known.
- **More:** [seal](../seal.md) has the options that lost, and the wrong guesses.
