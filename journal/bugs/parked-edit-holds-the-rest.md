# An edit that waited for a lost one held up its author's others for 45 seconds

**Found by** the random test of disasters, once, with eight runs on two cores.

**How it showed.** Seven of a member's edits were pending though they needed nothing that was lost. All came after a reply to an absent member's lost post.

**Cause,** from that record and the code. The outbox lets others pass an edit once the host has said that it names a missing one. It ignores an answer that comes
with other verdicts, and waits for the next. The personal server parks the edit after half a second, and can also learn what is missing by a look-up. Either way the
outbox never heard, and took the edit to be on its way until it was listed as `lost`.

**Fix.** Whenever the personal server parks an edit for one that it names, it tells the outbox.

**Tests.** One for each half: `waits::tests::the_client_is_told_…` and `order::sealed::an_edit_that_was_set_aside_…`. No test forces the race on real processes.

**Cost.** None.
