# A proof by a node that had missed a replacement was void

- **Found by:** a model reviewing the rule for replaced keys.
- **How it showed:** A node that was away at `replace-key` signs with the old key until a peer has given it the new one. If a restore went back to between the two moments, an edit with only that proof was rejected, even with `--replaced-keys safe`.
- **Cause:** The command noted how far the shards had come, and a disaster took that to mean that the old key had proved nothing later. That is false while a node is away.
- **Fix:** The note stays open if a node missed the key, and then settles nothing. `cluster backup` takes it anew once every node has the key. A later replacement's note stands in too.
- **Test:** `a_proof_by_a_node_that_has_yet_to_hear_of_a_replacement_counts`, which was an expected failure and signs that proof itself, and `a_backup_that_finds_the_new_key_on_every_node_needs_no_old_one`.
- **Cost:** While the note is open, every disaster asks about the key, unless `--exposed` has answered. So `everything_goes_on_under_a_new_signing_key` now gives an answer. If the operator wrongly calls the key safe, a thief of that key is believed, where a newer backup used to shut him out. `cluster follow` does not close a note.
- **What failed:** We first took no note at all. That would also have lost the operator's answer to `--exposed`, and no backup could have ended the question.
- **Not chosen:** Holding a link's traffic until its ends have compared keys would put the catalog in the way of every edit after a failover.
