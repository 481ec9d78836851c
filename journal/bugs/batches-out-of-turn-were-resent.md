# After one refusal, a gate sent all of a shard's batches again every 10 ms

- **Seen:** one run of the whole network proposed 18 million edits for 2.3 million verdicts, and 14.9 million were refused as out of turn. In one second, 446 edits found their leader busy and 193,365 were out of turn.
- **Cause:** a leader takes a batch only straight after the one that it follows, and forgets which that was when it refuses one. It then takes only a batch that follows none. The gate sent all the others at each review, for as long as older ones were undecided.
- **Fix:** a batch that was out of turn goes again only as its shard's oldest, or together with the one before it.
- **Test:** `a_batch_that_was_out_of_turn_goes_again_only_as_the_oldest_or_straight_behind_the_one_before` checks that rule, and not the loop. Two overloaded runs on two cores had no busy leader, so we could not make the loop happen again.
  The next run of the whole network had no batch out of turn, but no busy leader either.
