# A refused `remove` left its node noted as stolen

- **Found by:** a model reading the code.
- **How it showed:** After `remove --replaced-keys stolen` was refused, a later plain removal of that node counted as a theft. It refused `--keep-secrets`, and would have voided all proofs.
- **Cause:** The command notes its intent before it asks the cluster, and took that back only for a node that never was.
- **Fix:** It makes its own checks first, and puts the earlier note back if the cluster refuses. After a timeout the note stays, since the removal may have begun.
- **Test:** `a_removal_that_is_refused_leaves_no_node_noted_as_stolen`.
- **Cost:** None.
