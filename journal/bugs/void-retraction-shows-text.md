# A text showed again though the owner had witnessed its retraction

**Found by** a model reading the project's journal.

**How it showed.** A device retracted a post and was revoked. A witness missed the replacement of a key that the operator then called stolen. After a restore the retraction was rejected as `key_revoked`, and the text stayed up.

**Cause.** A thief who has that device and that key can make the same bytes for a post that nobody retracted, and a retraction erases its author's own copies. So the host cannot take it.
Waiting brings no better proof, and the operator has said all that they know.

**First fix.** The owner's server hid the post, if it had witnessed the retraction. That did nothing for other witnesses, or for the device itself.

**Fix.** A node now passes a void proof of a retraction on to the rules, if some key of the host's signed it. If the retraction is rejected for its key, a sequel hides the post. That erases nothing, and the owner's hiding is deleted.
A thief who has both secrets can so hide each of that member's earlier posts once, and a moderator can show it again for good.

**Tests.** The three in `core/tests/rules/disowned.rs`, and `the_host_hides_a_post_whose_witnessed_retraction_could_be_a_thiefs`. The expected failure asked for the retraction to be saved, which [no system can do](../limits-reviewed.md#a-thief-has-every-key-behind-a-proof).

**Cost.** An audit sees no rejection, so it takes the host's word that one called for the hiding.

**Left.** The host keeps the hidden text until its author retracts again.
