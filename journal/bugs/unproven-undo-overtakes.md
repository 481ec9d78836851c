# An unban with no proof came back after the ban that had undone it

**Found by** a model testing the seal (unproven-undo-overtakes). The case of two members came from a model reading the rules.

**How it showed.** After a restore and `replace-key`, a member who had been unbanned and banned again rejoined and read a later private post. One who
had been given a role and lost it could ban.

**Cause.** Edits with no valid proof are decided as new ones, and went back in no order. The seal held the unban and let the ban pass, which changed
nothing and was rejected. The unban was saved once the seal had gone.

**Fix.** A personal server sends a returning edit only after the earlier ones that set the same thing. Across members and devices, version 4 of the rules saves such a ban void, and remembers
it. An edit that would loosen what was tightened under a seal is rejected as `conflict` if it was created earlier.

**Tests.** `sealed::of_a_members_edits_with_no_proof_the_last_prevails`, and in `rules/sealing.rs` `an_unban_with_no_proof_…` and `what_is_tightened_under_a_seal_…`.

**Cost.** Returning edits that set one thing take a round trip each, with or without proofs. The unban is in force for that round trip. Under a seal a needless ban is `saved`,
where it was `no_change`. A device whose clock is behind cannot lift it until that has caught up.

**Wrong guesses.** Ordering only the edits that have no attestation changed nothing, since a client cannot tell that a proof's key was replaced.
Putting all returning edits in the usual order would keep a lost role from the host, which learns from it whom the seal must wait for. Letting the ban wait
would have it race the unban when the seal goes. A rejection can leave no trace, since an audit does not see it.

**Left.** If the ban changed something and another key signed the unban, their clocks decide. With no proofs, the host has nothing else to go by.
