# A newcomer was shown a text whose retraction the host had lost

**Found by** a model testing members' return after a loss (restore-revives-text).

**How it showed.** The device that had retracted a post was away after a restore. Another of its owner's had missed the retraction, and gave the host the text.

**Cause.** Only its author could bring a retraction back. A reader who had seen it hid the text from itself alone.

**Fix.** The owner's server, and about 16 members' for each retraction, fetch its signed run from the log's evidence and keep it. In a new epoch they carry it back once
its post is there. The host decides it like any carrier's copy, so there is no new call or rule, and nobody can retract what its owner did not.

Later it [gained a proof](witnessed-retraction-rejected.md), and a way to [return in parts](witness-orphans-reply.md).

**Test.** `retracted::a_reader_who_saw_a_retraction_shows_no_text_after_a_loss_and_brings_it_back`.

**Cost.** Up to about 17 calls to the host for each retraction, and 10,000 stored runs for each group on a witness's disk.

**Wrong guesses.** We declined to have a device withhold its texts until it has met its siblings, and [later did so](paired-device-revives-text.md). Showing the host a signed frame
would need a new call and a new kind of state. Carrying a retraction back before its post would take the parent from every reply.

**Left.** Once [the seal has ended](readers-of-the-backup.md), the text shows until a witness or the retracting device is back. If none of them saw the retraction or returns, all that is left is exactly what there
would be had the post never been retracted, so nothing can tell. The expected failure is
`retracted::nor_once_the_operator_has_stopped_waiting_for_them`.
