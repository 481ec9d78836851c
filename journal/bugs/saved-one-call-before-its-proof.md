# An edit was called `saved` one call before its proof came

- **Found by:** a model reading what [two](first-edit-has-no-proof.md) [notes](saved-with-no-proof.md) had left open.
- **How it showed:** It was only read. A server's first edit, and one that another had delivered, got a number with no proof. If the host then lost it, it was judged as new, and could be rejected though its member had been told `saved`.
- **Cause:** Only a text's confirmation held back the word `saved`.
- **Fix:** An edit that gets its number with no proof on disk is marked, in the same column as an unconfirmed text. It is `pending` until the proof comes, or the host has said that it gives none. A paired device is not told the number until then.
- **Test:** `an_edit_is_saved_only_once_its_proof_is_on_the_disk`. `edits_to_a_shard_that_is_given_up_are_lost_until_they_get_verdicts` now also gives the host's word on the proof, and the receipt in `a_peer_who_holds_the_old_signing_key_is_no_longer_believed` now has its proof.
- **Cost:** Such an edit is `saved` one call later. Every saved edit takes one more statement in the transaction of its verdict.
