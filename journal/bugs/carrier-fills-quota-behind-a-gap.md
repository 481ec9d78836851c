# A carrier filled its quota with edits behind one that it had refused

- **How it showed.** `a_peer_has_a_quota_which_its_retractions_may_pass` failed once in CI, on a crowded machine: the author's posts were still pending after 90 s. The servers' folders were not kept, so the cause comes from reading, and the failure was not reproduced.
- **Cause.** A carrier takes edits in batches, and went on after a batch that had fitted in part. If verdicts made room meanwhile, the next batch took it. Those edits waited for the refused ones, which no longer fitted. A parcel gives way only after it has waited in vain three times, which takes over two minutes.
- **Fix.** Once one of an author's edits is left out, so are their later ones in that meeting, but for withdrawals.
- **Test.** `room_that_is_made_during_a_meeting_goes_to_no_edit_behind_one_that_was_left_out` checks the rule. The test on real processes is unchanged.
