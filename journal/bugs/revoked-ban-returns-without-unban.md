# A revoked device's ban returned without its unban

**Found by** a model testing the seal.

**How it showed.** After a restore with no proofs, a member who had been banned and unbanned from a phone that was later revoked ended up banned.

**Cause.** A member claims every lost closing of their revoked device, and nothing else. The host rejects the rest, since it cannot tell them from a thief's.

**Fix.** The member's other device holds the host's old word that the unban was saved. When that is rejected as `key_revoked`, and the ban in force is an earlier one of
the member's own, the device signs the unban again. The copy keeps the old time, so the rules reject it if a later ban has passed the seal. A retraction had the same
fault, and is signed again too.

**Test.** `sealed::what_a_revoked_device_took_back_is_signed_again_if_it_has_no_proof`.

**Cost.** The old edit stays listed as rejected, beside its copy. The ban is in force for some seconds.

**Wrong guesses.** An edit's id covers its key, so another device cannot sign the same edit. Not claiming a ban that was lifted would keep someone in a private group, with
their roles, who never joined it again. A removal in place of the pair needs a permission that the moderator may lack.

**Left.** If the member had joined again, that join has no proof either. It waits for the seal as the unban does, and is rejected as `banned` if it comes first, with the posts behind it.
They can join again and resend those. This needs no revoked device, but with one the join nearly always loses. To hold it, the host would have to be told that an unban
is on its way. A claim can name only a closing, so that takes a new version of the rules, which was not built. The story `rejoin-overtakes-unban` shows it.
