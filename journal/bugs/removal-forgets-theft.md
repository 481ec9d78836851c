# A removal's note dropped `--replaced-keys stolen`

- **Found by:** a model testing the operator's tools.
- **How it showed:** `remove 4 --replaced-keys stolen` was cut short. `status` said to run `remove 4` again, which then spared the proof keys that the thief had.
- **Cause:** The note held only the node's number.
- **Fix:** It holds the operator's word too, and whichever command finishes the removal obeys that. `--keep-secrets` does not take it back.
- **Test:** `whichever_command_finishes_the_removal_of_a_stolen_node_spares_no_proof`.
- **Cost:** None.
