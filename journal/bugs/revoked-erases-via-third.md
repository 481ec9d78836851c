# A revoked device erased texts on the server that had revoked it

- **Found by** a model testing members' texts and files.
- **Showed as:** The thief's retractions reached an offline phone, and from there the desktop, which erased all five texts.
- **Cause:** Retractions and tombstones from a paired device or an export were obeyed whoever had signed them.
- **Fix:** A retraction by a key that is known to be revoked is only offered to the member. Once any device is revoked, a bare tombstone erases no post that stands: that takes a good retraction, or the host's word (`owning/believing.rs`).
- **Test:** `keeping::a_revoked_device_erases_nothing_by_way_of_one_that_missed_the_revocation`.
- **Cost:** Each sync with the phone compares those tombstones again.
- **Also:** The phone, which had not heard of the revocation, has still lost its own copies, and does not get them back.
