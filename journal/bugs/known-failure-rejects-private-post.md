# A private post was rejected for a failure that its device knew of

- **Found by** a model that [tested version 8 of the rules](../checking-the-first-fixes.md#leads), twice.
- **How it showed.** The taking of a role failed on a laptop. The phone listed that failure, and its next private post was rejected all the same.
- **Cause.** A text shows what its device has heard by naming the failure as its `after`. In a private log it would then wait for ever, since that edit is in the group's log.
- **Fix.** It names the failure by an id with an impossible time, for which nothing waits. An audit of one log needs nothing more, which it would have if the host had looked the real id up in the group.
- **Tests.** `a_device_that_has_heard_of_anothers_failed_taking_of_a_role_posts_at_once`.
- **Cost.** None that we know of.
- **Left.** A text names only the newest failure, which covers the earlier ones of the same device. So failures on two other devices still cost one rejected text.
