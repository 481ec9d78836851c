# Removing a dead node voided old proofs unasked

- **Found by:** a model testing the operator's tools (`grown-hosts-safe-proofs-stay-void`).
- **How it showed:** A host had grown from one node. After a plain `remove` of a dead node, or two plain `replace-key`s, a restore took the answer `safe`, and yet a saved post was rejected. A key from before 0.2.0 fared the same in `remove`.
- **Cause:** Such a signing key has signed proofs itself. Both commands assumed that a disk was stolen, and so left that key out of those that the operator can call safe.
- **Fix:** `remove` leaves such a key to the operator's word at a disaster, as a plain `replace-key` does. Later plain replacements do so too for a lone node's key. Its proofs are still void without that word.
- **Test:** `a_grown_host_spares_its_lone_key_until_the_operator_calls_a_disk_stolen`, and a new row of `a_plain_replacement_on_one_node_leaves_its_proofs_to_the_operators_word`. Another row there had demanded the voiding, and now demands the opposite.
- **Cost:** None.
- **What is left:** A second plain replacement assumes one stolen disk, as the manual says, and so voids the proofs of a key from before 0.2.0.
