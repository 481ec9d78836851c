# A mistyped `remove` made `status` fail

- **Found by:** a model testing the operator's tools.
- **How it showed:** `remove 9` was refused, and `status` then reported a removal that was cut short.
- **Cause:** The note of intent stayed, and any noted node that was not listed counted as removed.
- **Fix:** The note is struck off when the cluster says that it has removed no such node.
- **Test:** `the_removal_of_a_node_that_never_was_leaves_nothing_to_finish`.
- **Cost:** None.
