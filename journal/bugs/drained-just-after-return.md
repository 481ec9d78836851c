# A node that was just back with the only cache could be called drained

- **Found by** a model reviewing changed tests: `giving_up::a_drain_does_not_erase_the_only_cache_*` had been changed to wait for the right answer, and so allowed the wrong one.
- **How it showed.** Only in the code. With its single assertion back, that test passed 203 runs of 203 without the fix, at a load average of over 100.
- **Cause.** A lender of a shard that is given up counts as drained if it does not answer and has been away for a second. That count was cleared only once a second. So a node that had answered,
  and then missed one question, was taken to be away since before its return. Also, a node listed its leaderless shards by one catalog and reported the moves of a later one, so it could seem up to date and without bodies.
- **Fix.** An answer clears the count, and an answer lists its shards and counts its moves by one catalog (`cluster/census.rs`).
- **Tests:** `giving_up::a_node_that_was_seen_back_is_not_counted_away_from_before`, and the single assertion. No test brings about the second cause.
- **Cost.** A node that answers now and then is not replaced as dead. Edits do not pass this way.
