# A revoked device called an edit rejected that was saved

**Found by** the random test of disasters, in seed 710113.

**How it showed.** An old device had a copy of its own revocation, with no proof. After a restore it sent that before its member's joining was back, and got `not_member`. The new device's proof then had it saved. The old one said `rejected` for good.

**Cause.** A revoked device sees no log, and asked again only about edits that were rejected as `key_revoked`.

**Fix.** Once the host has had a loss, it asks about every rejected edit of a member who has a revoked device.

**Test.** `after_a_loss_any_rejection_of_a_member_with_a_revoked_device_is_asked_about`, of the store alone. The seed does not fix the order of return.

**Cost.** On such a host, one call a minute for each group in which such a member has a rejected edit that they have not dismissed.

**Left.** Seed 714006 showed the same for a post, with this fix. It was judged under 10 s after the device with the proof had started, and the old one asks only every 2 s or more, so we cannot tell whether it would have learned.
A whole fix would have a revoked device report no rejection of an edit that it once saw saved. That was not tried.
