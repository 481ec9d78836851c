# A post was saved behind another device's failed ban

- **Found by:** a model reading the documents, which said that no system could fix it.
- **How it showed:** A member banned someone on one device, and then posted on another that had not synced. The ban was
  rejected, and the post was saved after that.
- **Cause:** Only the sender named a text's guards, and this one knew of none.
- **Fix:** Under version 6 of the rules, the host remembers each author's failures. It adds one as a guard to a text by
  another key that is dated between that edit and its rejection. A revoked key's failures do not count, or a thief could
  have every post rejected. To demand that each device acknowledge each failure needs no clock, but was not chosen:
  earlier releases and carriers never would, so their posts would be rejected for good.
- **Test:** `another_devices_text_is_guarded_by_a_failure_that_it_cannot_have_known_of`,
  `a_revoked_devices_failure_guards_no_text_unasked`, and on real processes
  `nor_can_one_that_reaches_the_host_after_the_failure_though_its_device_has_heard_of_nothing`, which failed before.
- **Cost:** A device whose clock is slow can have posts rejected needlessly, for no longer than the ban was queued.
  `resend --yes` gets those through. `resend` also asks about a reply to someone else's rejected post, which it cannot
  tell from this.
- **What is left:** A post that reaches the host before the ban does, or that is dated after the failure. Only to wait
  for all of a member's devices would stop the first, and a lost device would then hold up every post.
