# A witness kept a proof by a replaced key

- **Found by:** a model testing the fix of witnesses.
- **How it showed:** After `replace-key`, a restore and the revocation of the device that had retracted, a newcomer read the text.
- **Cause:** A witness fetched its attestations once, and not again under a new signing key.
- **Fix:** After a start, under a new key and after carrying runs back, it has every run attested that the present key has not. That also covers the runs that it saw on a
  host too old to attest, once that is upgraded. Each attestation names its key, so nothing new is stored.
- **Test:** `retracted::a_witness_has_its_retractions_attested_again_under_a_new_signing_key`. The case of an upgraded host has none.
- **Cost:** A start reads the witnessed runs once. A new key costs each witness one call for 1,000 retractions.
- **Later:** A witness that missed the replacement brings the retraction back by the old key, if the operator calls that safe. No code had to change for
  `a_witness_that_missed_a_replacement_brings_back_a_retraction_by_the_old_key`.
- **Left:** If that key was stolen, its proof has the same bytes as a thief's forgery, and must admit nothing. The retraction is then decided as a new one, which fails only
  if its device was revoked. The author's other device [signs it again](../ranking.md#what-was-tried-before) if it had seen it saved.
