# Going from three replicas to one erased texts

- **Found by:** a model testing the fix for copying cached bodies.
- **How it showed:** After a rolling restart and `policy --replicas 1`, 10 of 30 texts were on no disk.
- **Cause:** A replica that catches up from the log lacks the bodies of its absence, but counted as filled.
- **Fix:** Every replica that leaves is a lender, and every one that stays goes through its logs once for each placement that has lenders.
- **Test:** `the_one_replica_that_stays_first_copies_what_it_missed_while_it_was_away`.
- **Cost:** A move has all of the shard's replicas read its logs, not only the new one.
