# A device that was online never reported, so its group stayed sealed

**Found by** a model testing the operator's tools (rekeyed-restore-stays-sealed).

**How it showed.** After a restore and `replace-key`, with every device online, the seal still waited for one device's report.

**Cause.** The member's lost join had no proof, so it waited for the seal, and the server held their newer edits behind it. One of those was a ban. The report waits until the host
has answered each of its member's closings, and that one was never sent.

**Fix.** A closing that is held for such a join counts as put off, as one does that is held for any other edit which meets the seal.

**Test.** `sealed::a_closing_that_is_held_for_a_join_with_no_proof_does_not_keep_the_seal`.

**Cost.** That closing is decided just after the seal has gone. It was never known to be saved, and its maker's right to make it rests on the join.
