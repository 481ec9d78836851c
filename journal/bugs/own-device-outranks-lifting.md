# A device's pending limit outranked the lifting that its sibling saved

**Found by** the random test of disasters (seed 51154).

**How it showed.** A phone with no host made a channel read-only, and gave that edit to its member's laptop. The laptop delivered it and lifted the limit. After a restore the phone was back first,
and the channel ended read-only, though the laptop brought both proofs.

**Cause.** The phone never heard the verdict, so its copy passed the seal as a new edit. Against a new edit the stricter prevails, and the lifting returned void.

**Fix.** Before the laptop sends the lifting, it shows the host both proofs. The host searches its log since the loss. If everything there that sets the same thing is proved to have come earlier, it attests
the lifting again, with a `base` at the last of those entries. The rules already put an edit after whatever is at or before its base, and beside whatever comes later. So a new limit still holds, whenever it comes.
This covers limits, hidings, timeouts, roles, pins, names and hand-overs.

**Tests.** `returning::a_devices_pending_limit_does_not_outrank_the_lifting_that_its_sibling_saved`, and the five in `rules/overtaken.rs`. Seed 51154 holds.

**Cost.** `getAttestations` has one more optional field each way, which earlier releases ignore. No stored format changes. After a loss, a wave of returning edits takes up to a second and one call more,
and each edit that is placed takes a call. At first it [took far longer](placing-serialises-return.md). Nothing changes without a loss.

**What failed.** We placed unbans in the same way, and that leaked. Take a ban, an unban and a second ban. The first comes back as a new edit, so the seal counts the second as met, and stops waiting for it. The unban
then lifts the first, and the member joins. `an_unban_does_not_lift_a_ban_that_stands_in_for_a_later_one` fails with that version, whose [patch](../experiments/losses/place-unbans.patch) is kept. Looking for such a step
in the log would not do, since a recall can come between the search and the unban. So nothing that a closing can set is placed.

**Wrong guesses.** We had thought that any fix needs a new version of the rules. Holding the phone's edit for its siblings' reports would let it race an earlier loosening, [as edits once did](unproven-undo-overtakes.md).
Signing the lifting again could lift a later limit, [as an unban did](revoked-ban-returns-without-unban.md).

**Left.** All of these fail closed, and a moderator can lift the edit again. The story `pending-edit-outranks-lifting` shows the first, and a seed of the random test that meets one still fails.

- A ban, a change to private or a door that needs approval, for the reason above.
- A lifting by another member, or by a device that never synced with the phone (`unsynced-limit-outranks-lifting`). Neither has a proof of the limit. Its attestation could name the limit too, but the phone may then come after the lifting, when its edit is just like one that was never delivered.
- A limit that lands between the search and the lifting. The laptop sends its own copy first, so that takes a long return, or a hiding that waited for a lost post (`waiting-lifting-not-placed`).
- A limit that also sets a door's approval, which is not seen as a rival (`door-rival-not-found`), or one that seven other rivals crowd out (`old-edits-crowd-out-rival`). A model found these by testing the
  fix of the slow return, which brought them back; they failed before any placing too. No fix was tried. With exactly seven rivals the lifting also lost once in 15 runs, for no known cause.
- A limit that returned in one restore, and has that epoch's proof in the next (`second-restore-defeats-placing`). No fix was tried.
- A lifting that the phone brings back itself, having synced with the laptop (`phone-returns-lifting-first`). Syncing gives it no old proof of an edit that it has a verdict on, so it knows of no rival.
  A rehearsal of CI found this: the test above left the phone running, and lost that race in 20 of 120 runs under load. The test now stops the phone first, and the story forces the other order.
  The remedy is for devices to exchange such proofs, which changes their protocol, and was not tried. It may also explain the loss with seven rivals.
- A search of over 262,144 entries, or of over 4,096 that are not posts, reactions or changes of standing, is given up.
