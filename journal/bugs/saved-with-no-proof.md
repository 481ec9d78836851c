# A member with no host was told `saved`, and had no proof

**Found by** a model reading the code. It is the suspected cause of seed 33142 of the random test of disasters, in which a saved closing of a channel ended rejected. That record was not kept.

**How it showed.** A server with no host saw its edit in a peer's copy of the log, and listed it as saved. That peer had no receipt. After a loss the edit was decided anew.

**Cause.** An entry settled the edit, though it carries no attestation. A settled edit was no longer queued, so no later meeting asked for its receipt, even with the carrier who had one.

**Fix.** Only a receipt or the host settles an edit. Until then it stays pending, and each peer is asked for its receipt.

**Test.** `returning::an_edit_that_a_peers_log_shows_is_pending_until_its_proof_comes`.

**Cost.** Among servers that are all cut off, the outbox can list an edit as pending that the view already shows.

**Not built.** Taking a frame as a proof. The author would have to keep others' entries, and a frame lacks the `base` by which edits are ranked after a second loss.

**Left.** A server that is online can hear `saved` of a copy that someone else delivered, and has its proof one call later.

At first this held [only until a restore](peers-log-settles-after-restore.md).
