# A member who recovered their account was not given a hidden post

- **Found by:** the [test of pairs](../pairs.md), with seed 1.
- **How it showed:** A post was hidden when its owner lost their devices and recovered. The host was then restored, and the text was nowhere.
- **Cause:** The host gave a hidden text to nobody, not even its owner, and a backup holds no texts.
- **Fix:** An owner who adds `hidden` to a call for their own bodies gets them, also under a ban that hides all their posts. A revoked key does not.
  Recovery asks so, and so does fetching back what a thief has erased. We chose a field over a rule for all of an owner's calls, since a
  shared server reads for several members under one pass.
- **Test:** `a_post_that_is_hidden_when_its_owner_recovers_outlasts_a_restore`. The test of pairs no longer excuses the case.
- **Cost:** None was found.
- **What was missed:** A purged post counted as withheld, so the recovery stayed pending for ever. A model testing the fix found that: `a_purged_post_keeps_no_recovery_pending`.
