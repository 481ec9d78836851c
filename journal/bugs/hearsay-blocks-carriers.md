# A rejection that a paired device reported kept later posts from carriers

- **Found by** a model testing as a member.
- **It showed** on a phone with no host and an empty outbox, whose next post no carrier was given.
- **Cause.** A verdict from another device was stored, but the edit kept its place in the order until the host repeated that. A ban then held back every later text.
- **Fix.** Such a verdict ends the edit's place in the order, at once and after each start. The edit is still sent, so the host has the last word.
- **Test:** e2e `offline::order::a_rejection_that_another_device_reports_keeps_no_post_from_a_carrier`.
- **Cost.** A stolen device that is not known to be revoked can lie that a ban is decided, and so let a post go ahead of it.
