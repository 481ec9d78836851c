# A device showed a saved reply as lost

**Found by** the aftermath checker, seed 4, once, on overloaded cores.

**How it showed.** A revoked device listed a reply as lost, though the log had it.

**Cause.** The reply's parent was lost, so the device parked it, and from then on asked only about the parent. The reply had been retracted, and once its
retraction is back it needs no parent. The member's other device then got it saved. Neither the returning retraction nor the entry woke the parked copy.
On a quick machine the retraction is back before the reply is parked.

**Fix.** A returning withdrawal has its target sent again, as a new one does. So does an entry of the log for a parked edit.
That was not enough: in seed 1 revoked devices, whose look-ups the host does not answer, kept saved edits pending. So a poll that is told nothing sends
the first parked edit to try. Asking about the parked edit's own verdict was tried first, and did not help.

**Test.** `link::waits::tests::a_stranded_edit_is_sent_again_when_the_log_shows_another_devices_copy`. The returning withdrawal has no test of its own.

**Cost.** One look-up in a map for each entry that a personal server sees.
