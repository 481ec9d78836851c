# A moderator who had only a browser could never end a seal

- **Found by** a model that [used Hearth as a newcomer](../checking-as-a-newcomer.md).
- **How it showed.** After every restore of a small community, the operator had to waive its moderators, which is the unsafe way.
- **Cause.** A seal waits for a report by the root key, which a browser has only during a sign-in. A restored account also waits for `group confirm`, which the web app lacked.
- **Fix.** From version 8 of the rules, the word that is signed at a sign-in by phrase [stands for that report](../whom-the-root-key-confirms.md#a-browsers-report). `confirm-owner` then needs no phrase. The seal's banner tells a moderator which of the two steps is theirs, and has a button for the second.
- **Tests.** `a_moderator_who_has_only_a_browser_ends_the_seal_by_signing_in_with_their_phrase` and `one_whose_account_was_restored_too_also_says_that_they_have_repeated_their_bans`, on `hearth host`, and one of the rules.
- **Cost.** `account recover` after a loss counts as the root key's report too.
- **Left.** No test presses the button in a real browser.
