# A device that may be stolen used a void proof, or renamed a group as it shut it

- **Found by** a model that was [reviewing 0.3.0](../checking-0.3.0-changes.md#left-open). Both were known issues, with tests that were expected to fail.
- **What happened:** After a loss, a device whose revocation was lost could lift bans with a proof that a replaced key had signed. With no proof, it could rewrite the name and About in an edit that also closed the group.
- **Cause:** A vouched edit was checked as if its voucher were trusted. And any profile that was stricter counted as only taking away.
- **Fix:** From version 8 of the rules, the device that vouches for a void proof must be trusted, for an edit and for a `prove` that lets joins pass the door. A profile from an unvouched device must keep the name and About.
- **Tests:** `an_unvouched_device_lifts_no_ban_with_a_replaced_keys_proof` and `an_unvouched_device_rewrites_no_name_or_about_as_it_closes_a_group`, which failed before.
- **Cost:** Where proofs are void, an honest device's moderation returns only once its root key has vouched for it. Its edit that both closes and renames a group waits likewise, with the texts behind it.
