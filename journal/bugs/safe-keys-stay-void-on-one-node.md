# On one node, `--replaced-keys safe` left the old proofs void

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a plain `replace-key` and a restore from before it, the command asked about the old keys and took the answer `safe`. A saved post was then rejected.
- **Cause:** A lone node signs proofs with its signing key. A plain replacement assumed that one disk was stolen, and so voided that key before anyone was asked.
- **Fix:** On one node, a plain replacement assumes nothing. The old key proves nothing, as before, until a disaster needs it and the operator calls it safe. The question now names a lone node's disk among the things that a thief could use.
- **Test:** `a_plain_replacement_on_one_node_leaves_its_proofs_to_the_operators_word`.
