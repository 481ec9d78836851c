# An edit to a shard that was given up stayed pending

- **How it showed:** A founding whose shard died just after it was chosen stayed pending, even after `give-up`. So did any other edit to that shard's groups, with the words that it would be saved when enough nodes were back.
- **Cause:** The host said only `no_majority`. It cannot give a verdict, since the shard may have saved the edit and told another device.
- **Fix:** The host adds `givenUp` to that answer. The personal server then lists the member's pending edits to the group as `lost`, and keeps sending them. Withdrawals stay pending.
- **Tests:** `a_founding_whose_shard_died_before_it_answered_is_told_once_that_is_given_up`, which was the expected failure and asked for a verdict, and `edits_to_a_shard_that_is_given_up_are_lost_until_they_get_verdicts`.
