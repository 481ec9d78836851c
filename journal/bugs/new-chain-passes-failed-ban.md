# A post in a new chain passed another device's failed ban

- **How it showed:** A carrier delivered a phone's post, which the host rejected for a ban that had failed on the member's laptop. The phone had heard of neither, and wrote a live post that overtook its backlog. That was saved.
- **Cause:** The host takes a device to [know of a failure](post-passes-other-devices-failed-ban.md) once it has rejected one of its texts for it. After that it guards only what is chained to the rejected text.
- **Fix:** A personal server that has any peer, or listens for them, chains each new text behind its pending texts (`Writing::follows_texts`). The rules are unchanged.
- **Tests:** `a_text_passes_no_pending_text_that_a_peer_may_deliver`, with `so_is_one_that_is_queued_behind_such_a_text_whose_verdict_only_a_carrier_has_heard` for the host's half.
  The expected failure sent two unchained texts straight to the rules, which a personal server no longer does.
- **Cost:** On such a server, a live post waits for its member's backlog of texts in that group. Reactions, moderation and retractions still pass.
- **Not chosen:** Marking on disk each text that a peer was offered. That makes a sync write, and the marked texts can be in several chains, of which a new text can follow only one.

## A text that could not be chained

Two kinds still passed: a text whose forerunner waited for slow mode or a missing edit, and a copy that `resend` makes, which names its first sending instead.

- **Fix for the first:** The text is chained all the same. The outbox already sends an edit unchained if its `after` waits for long, and version 7 of the rules reads that `after` here.
- **Fix for the second:** On a device that only a rejection has told, the first copy of each text is guarded. The host notes its rejection, and takes the next copy as meant. A device makes that one only after it has heard the verdict, and `resend` asks first.
- **Tests:** `a_text_that_follows_texts_names_one_that_waits_for_long_and_passes_it` failed before. `so_is_one_that_is_sent_unchained_from_such_a_text` runs under both versions. The copies have `so_is_the_first_copy_of_each_text_on_a_device_that_only_a_rejection_has_told`.
- **Found on the way:** The random test of order had never followed texts. With that, it panicked in the plan, which looked up an edit that had ended. Another device's edit could have caused the same. `so_they_do_when_texts_follow_texts` runs it so.
- **Cost:** One needless rejection for each such copy, while the failure still lets someone in. And another member's server that carries the new text cannot unchain it, so there it waits for its forerunner.

| Not chosen | Why |
|---|---|
| Name the oldest pending text in the run's conditions. | The verdict may come between writing and sending, and a carrier's copy of the new text has no such condition. |
| Mark the text's nonce. | A copy's nonce and that of `--once` are fixed. |
| Count a device as told only once it acknowledges the rejection by an edit. | A rejection does not name the failure, so this needs a new field in both. And a program that never acknowledges would have all its posts rejected. |
| Keep the rejected copies in the failure's own list. | That holds 16, so with 17 copies each would push out the next, for ever. |
