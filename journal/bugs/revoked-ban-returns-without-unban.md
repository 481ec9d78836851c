# Open: a revoked device's ban returns without its unban

**Found by** a model testing the seal.

**How it showed.** After a restore with no proofs, a member who had been banned and unbanned from a phone that was later revoked ended up banned.

**Cause.** A member claims every lost closing of their revoked device, and nothing else. The host rejects the rest, since it cannot tell them from a thief's.

**Fix.** None for the unban. A retraction had the same fault, and the member's other device now signs it again if it holds the host's old word that it was saved.

**Test.** The story `revoked-ban-returns-without-unban`, among the known issues. The retraction has
`sealed::a_revoked_devices_retraction_with_no_proof_is_signed_again_and_its_unban_is_not`.

**What failed.** We signed the unban again too, with its old time, trusting the rules to reject it if a later ban had passed the seal. A model testing recovery from outside showed a leak:
after ban, unban and ban, the member joined a private group and read it. The first ban meets the second one's claim, so the second is rejected and leaves no time for the unban to conflict with.
A look in the member's own outbox would not do, since the later ban can be another moderator's. It also signed again a thief's unban that the owner had answered with a ban. We took it out.

**Wrong guesses.** An edit's id covers its key, so another device cannot sign the same edit. Not claiming a ban that was lifted would keep someone in a private group, with
their roles, who never joined it again. A removal in place of the pair needs a permission that the moderator may lack.

**Left.** Even with the unban back, a join with no proof that followed it was nearly always decided first, and rejected as `banned`. A claim would have to name the unban and keep its order
among the bans. That takes a new version of the rules, which was not built.
