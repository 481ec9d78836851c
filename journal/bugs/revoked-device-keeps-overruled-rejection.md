# A revoked device called an edit rejected that was saved

**Found by** the random test of disasters, in seeds 710113 and 714006.

**How it showed.** An old device had a copy of its own revocation, with no proof. After a restore it sent that before its member's joining was back, and got `not_member`. The new device's proof then had it saved. The old one said `rejected` for good.

**Cause.** A revoked device sees no log. It asked `getAttestations` about its rejected edits, but the host treats its pass as none, and answers `not_found`.

**Fix.** On that answer it shows the edits' runs to `getVerdicts`, which needs no pass, and takes the receipts of those that are saved. After a loss it asks about every rejected edit of a member who has had another device.

**What was guessed wrongly.** Our first fix only asked about more edits, and was tested on the store alone. When seed 714006 failed with it, we supposed that the device had lacked time. The record shows that it had 36 s.

**Test.** `a_revoked_device_learns_that_a_proof_has_overruled_the_rejection_of_its_copy`.

**Cost.** On a host that has had a loss, one or two calls a minute for each group in which such a member has a rejected edit that they have not dismissed.
