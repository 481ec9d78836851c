# A removed node kept text that no retraction could reach

- **Found by:** a model testing erasure.
- **How it showed:** Posts stayed on the disk of a node after `cluster remove`.
- **Cause:** The node stopped in a race with the thread that overwrote its files.
- **Fix:** A running node is removed, or called drained, only once it says that its bodies are erased.
- **Test:** `a_node_has_no_body_once_it_is_drained_or_removed_or_once_it_learns_that_it_was`.
- **Cost:** A removal waits for the erasure.
- **More:** [door](../door.md) has the options that lost, and the wrong guesses.
