# A witnessed retraction was rejected if its device had been revoked first

**Found by** a model testing members' return after a loss (witnessed-retraction-rejected).

**How it showed.** A member retracted a post on a phone, lost the phone, and revoked it after a restore. The witness came later, and newcomers read the text for good.

**Cause.** A witness kept no proof that the retraction had been saved. Its copy was decided as a new edit by a revoked key, and it took any verdict for the end.

**Fix.** The host attests a saved retraction to anyone who knows its id. A witness keeps that, and sends it as `witnessed` grounds, so the retraction returns as it would from its author. It also
sends them over a `key_revoked` that another carrier's bare copy has earned.

**Tests.** `retracted::a_witness_brings_back_the_retraction_of_a_device_that_was_revoked_since`, and in the rules `a_witness_brings_back_only_the_retractions_that_it_names_and_can_prove`.

**Cost.** A second call from each witness, and an attestation of up to 32 edits beside each run that it keeps. The new grounds belong to links 4 and personal server 9.

**Left.** A witness [asks again](witness-keeps-void-proof.md) under a new signing key. If it was away from the replacement until the loss, or the host was too old to attest it, the retraction is decided as a new one, since a replaced key must admit nothing.
If that rejects it for its key, a witness that holds a replaced key's proof offers it again every 30 s.
