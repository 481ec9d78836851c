# Two replacements of the key at once both succeeded

- **Found by:** a model testing the operator's tools.
- **How it showed:** Two `remove`s both exited with 0, and left nodes with different keys under one serial.
- **Cause:** A serial is a time in seconds, and a node confirmed any key whose serial was not above its own. Neither command saw what the other had voided.
- **Fix:** Commands with one authority take turns. For those with different copies, a new key names the serial that it follows, and the node that is asked refuses it if that has been replaced meanwhile. No node confirms another key with the serial of its own. The loser fails, and says to run it again.
- **Test:** `replacing::one_that_another_has_overtaken_fails`, and `a_node_does_not_confirm_another_key_with_the_serial_of_its_own`.
- **Left:** Two commands with different copies of the authority, different serials and different nodes can both succeed if they send within one round trip. All nodes then have the later key, with its list of spared keys.
