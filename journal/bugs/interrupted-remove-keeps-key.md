# An interrupted removal left the node's key good, with no sign of that

- **Found by:** a model reading the project's own records.
- **How it showed:** The cluster finished the removal alone, and `status` then showed a healthy cluster, though the removed node's signing key and admin token were valid.
- **Cause:** Only the command replaces them, and nothing recorded that it meant to.
- **Fix:** `remove` writes its intent beside the operator's orders before it acts. `status` fails while a removed node is noted there, and the next `remove` of any node, or `replace-key`, replaces both secrets.
- **Test:** `a_removal_that_is_cut_short_fails_the_status_until_a_command_has_finished_it`.
- **Cost:** `remove` needs a folder that it can write to before it begins.
- **Left:** The key stays good until the operator runs one of those. The nodes cannot make a new one, since the host's key is kept from them, and one that was made beforehand would reach the node that is leaving.
  `status` on a machine with neither the notes nor the authority knows nothing of it.
