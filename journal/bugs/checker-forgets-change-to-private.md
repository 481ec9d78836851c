# The checker blamed a post that rightly waited

- **Found by:** seed 740070 of the checker's `aftermath`, the only one to fail among 740001 to 740100.
- **How it showed:** After 26 s, three posts had no verdict though they needed "nothing that is lost".
- **Cause:** Their author had first queued a change to private, which waited for an absent owner's lost profile. A post [must not pass that](../../docs/protocol/order.md), and the checker did not know the rule.
- **Fix:** The checker counts such a change among what a later text needs. So the text gets the 45 s of any edit that waits for an absent member, and only if that change does wait for one. The seed's record now holds.
- **Test:** `a_post_waits_for_a_change_to_private_that_needs_an_absent_member` is allowed, and `a_post_waits_for_any_other_profile` is not.
- **Cost:** None. Hearth is unchanged.
