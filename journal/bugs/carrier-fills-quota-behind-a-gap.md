# A carrier filled its quota with edits behind one that it had refused

- **Found by** reading, after [a chance failure](carrier-stalled-once.md) that it does not explain. It was not reproduced on real processes.
- **Cause.** A carrier takes edits in batches, and went on after a batch that had fitted in part. If verdicts made room meanwhile, the next batch took it. Those edits waited for the refused ones, which no longer fitted. A parcel gives way only after it has waited in vain three times, which takes over two minutes.
- **Fix.** Once one of an author's edits is left out, so are their later ones in that meeting, but for withdrawals.
- **Test.** `room_that_is_made_during_a_meeting_goes_to_no_edit_behind_one_that_was_left_out` checks the rule.
