# One member's posts froze a reader's personal server

- **Found by:** a model testing the personal server.
- **How it showed:** Posts of skin tones and joiners held up a reader's retraction for 12 s.
- **Cause:** Folding looked back over every tone for each joiner, while unread marks held the lock that a retraction needs.
- **Fix:** Folding carries a flag, and no text is looked through while the link is held.
- **Test:** `long_runs_of_marks_tones_and_joiners_are_folded` and `the_keys_of_version_2_of_the_rules_never_change`.
- **Cost:** None known.
- **More:** [others-text](../others-text.md) has the options that lost, and the wrong guesses.
