# A test lost the host before the new key had attested its edit

**Found by** `host_keys::idle_servers_have_their_edits_attested_by_a_new_key_before_a_loss`, which failed once under load with "never happened: a verdict".

- **Cause.** The test waited for the new key's bytes anywhere in the database. One member gets two attestations, and the other one could come first. With 24 copies on two cores,
  the old condition held before the edit was attested in 7. That this caused the one failure is inferred.
- **Fix.** It waits for the attestation of the very edit. The product is unchanged.
- **A second race** failed 1 of those 24. The harness's `verdict` looked twice, and saw the old epoch's "saved" and then "pending". It now returns what it saw,
  and the test asks for verdicts only once the edits are back.
- **Suspected, and not shown.** `attest` marks edits as checked whichever key signed the answer. An answer by the old key that is taken just after the new one is heard of would not be renewed.
