# A text showed again though the owner had witnessed its retraction

**Found by** a model reading the project's journal.

**How it showed.** A device retracted a post and was revoked. A witness missed the replacement of a key that the operator then called stolen. After a restore the retraction was rejected as `key_revoked`, and the text stayed up.

**Cause.** A thief who has that device and that key can make the same bytes for a post that nobody retracted, and a retraction erases its author's own copies. So the host cannot take it.
Waiting brings no better proof, and the operator has said all that they know.

**Fix.** The owner's server saw it saved, and the owner may hide any post. So on that rejection it hides the post, which erases nothing and can be undone.

**Test.** `an_owner_hides_a_post_whose_witnessed_retraction_could_be_a_thiefs`.

**Cost.** The audit log shows a hiding that the owner did not ask for.

**Left.** The retraction stays rejected, and the host keeps the hidden text, until its author retracts again: `a_revoked_devices_retraction_returns_though_its_proofs_key_was_stolen` is expected to fail.
