# Moving a lone node voided its proofs

- **Found by:** a model testing the operator's tools.
- **How it showed:** The operator joined a new node and removed the only other. After a later restore a saved post was rejected, though both commands were told `--replaced-keys safe`.
- **Cause:** A removal spared the signing key only if it was an earlier release's. A lone node's signs proofs too.
- **Fix:** Both kinds are spared if the node has erased its key or the operator calls it safe.
- **Test:** The last cases of `a_plain_replacement_on_one_node_leaves_its_proofs_to_the_operators_word`.
- **Cost:** None.
