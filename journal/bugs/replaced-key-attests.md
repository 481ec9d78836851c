# A replaced signing key could take over any group

- **Found by:** a model testing the host's keys.
- **How it showed:** With no disaster, the thief of a replaced key attested edits of an epoch that never was, and owned a private group. Its audit was sound.
- **Cause:** A replaced key's attestations counted until the next epoch, and nothing refused epoch 0.
- **Fix:** A key stops counting when a node takes its successor. Epoch 0 and the present or later ones cannot be attested.
- **Test:** `only_the_key_in_use_attests_and_only_an_epoch_that_there_was`.
- **Cost:** Replacing the key after a loss voided the proofs of members who had yet to return, until there were [proof keys](../proof-keys.md).
- **More:** [host-keys](../host-keys.md) has the options that lost, and the wrong guesses.
