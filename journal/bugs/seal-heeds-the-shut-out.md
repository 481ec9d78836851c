# A seal heeded those whom it knew to be shut out

**Found by** a model testing the operator's tools (stolen-device-takes-group, unseal-lets-stranger-in, banned-moderator-wrecks).

**How it showed.** A phone whose revocation the seal listed as missing ended the seal and handed the group to a thief. A moderator whose ban it listed
closed a channel for good. After `unseal --all` a stranger joined by a revoked invite, and read the withheld posts once the owner was back.

**Cause.** The list of missing closings guarded only bodies. Edits were judged by the restored state, and ending the seal let all of them through.

**Fix.** A missing closing now stops what it would stop if it were back. The list is complete only once everyone has reported, so two more rules cover
what is not on it yet. An edit that lets someone read or rule, or closes a channel, waits until the seal is no longer in doubt, ended or not. An
owner's device cannot end a seal that awaits another device of theirs, which may be the one that revoked it.

**Tests** in `rules/sealing.rs`: `a_device_whose_revocation_is_missing_has_no_say`, `a_moderator_whose_ban_is_missing_has_no_say`,
`a_seal_that_has_ended_lets_nobody_in_until_it_has_gone`, and `an_owners_device_ends_no_seal_while_another_may_know_that_it_is_revoked`.

**Cost.** After an unseal with no waiver nobody can join. An owner with a device that is gone must revoke it, or ask the operator.

**Not built.** Holding only the joins that a listed closing would stop passes the stories. It fails if the member who can prove the closing is late.
A moderator whose ban nobody has proved yet can still ban and hide. Holding those too would take moderation from every sealed group.
