# A witness could not use a host that had gone back to 56c5a26

- **Found by** a model testing upgrades.
- **How it showed.** The operator went back by the manual. A member who had seen a lost retraction was then dropped by the host about once a second, and saved nothing in any group.
- **Cause.** The member's server took its attestation to mean that the host knows `witnessed` grounds. That release ends a connection on grounds that it cannot read.
- **Fix.** The witness first asks for attestations, and gives grounds only if the reply has `report`, which came with them. Otherwise it carries the retraction as one with no proof.
- **Test:** `retracted::a_witness_names_no_grounds_to_a_host_that_could_not_read_them`.
- **Cost.** One more call for each group in each round after a loss.
- **Wrong guess.** I expected the greeting to tell that release apart, and it does not.
