# Members who had seen a revocation in a public group could not bring it back

- **Found by** a model that read the journal's list of what was left.
- **How it showed.** After a restore, a stolen device posted in public until its member was back, though the group's owner had seen its revocation.
- **Cause.** Only private groups list closings, and witnesses kept only retractions and hand-overs.
- **Fix.** Witnesses keep a `revokeKey` too, with its proof. Once one is back, the host shuts the device out of every group.
- **Tests.** `a_witness_brings_back_a_revocation_in_a_public_group`.
- **Cost.** About 17 calls for each revocation in each group.
- **Left.** A revocation that no witness was online to see.
