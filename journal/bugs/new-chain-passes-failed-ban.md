# A post in a new chain passed another device's failed ban

- **How it showed:** A carrier delivered a phone's post, which the host rejected for a ban that had failed on the member's laptop. The phone had heard of neither, and wrote a live post that overtook its backlog. That was saved.
- **Cause:** The host takes a device to [know of a failure](post-passes-other-devices-failed-ban.md) once it has rejected one of its texts for it. After that it guards only what is chained to the rejected text.
- **Fix:** A personal server that has any peer, or listens for them, chains each new text behind its pending texts (`Writing::follows_texts`). The rules are unchanged.
- **Tests:** `a_text_passes_no_pending_text_that_a_peer_may_deliver`, with `so_is_one_that_is_queued_behind_such_a_text_whose_verdict_only_a_carrier_has_heard` for the host's half.
  The expected failure sent two unchained texts straight to the rules, which a personal server no longer does.
- **Cost:** On such a server, a live post waits for its member's backlog of texts in that group. Reactions, moderation and retractions still pass.
- **Not chosen:** Marking on disk each text that a peer was offered. That makes a sync write, and the marked texts can be in several chains, of which a new text can follow only one.
- **What is left:** A text is not chained to one that waits for slow mode or for a missing edit, since that may take any time. A copy that `resend` makes names its first sending instead.

## What was considered for the rest

The cause is that the host cannot tell a rejection that the device has heard from one that only a carrier has. None of these was built.

| Way | Why not yet |
|---|---|
| Chain behind every pending text. | Every paired device's posts would wait out one channel's slow mode, or for ever behind a stray reply. Both were bugs once. |
| Name the oldest pending text in the run's conditions. | The verdict may come between writing and sending, and a carrier's copy of the new text has no such condition. |
| Mark the text's nonce. | A copy's nonce and that of `--once` are fixed. |
| Count a device as told only once it acknowledges the rejection by an edit. | This would end the kind, and delete the rules about chains. But a program that never acknowledges would have all its posts rejected, for as long as the failure lets someone in. It is the one to try, with an upgrade step. |
