# While a shard moved, the loss of one zone stopped it

- **Found by:** a model testing the fix for copying cached bodies.
- **How it showed:** With a node added in zone a, and that zone lost during a move, the shard took no writes for 60 s.
- **Cause:** The first fix for lost bodies kept the old replica as a fourth voter, so two of four were in one zone.
- **Fix:** The catalog lists lenders apart from the placement, and they are learners. Lending goes straight from the cache, since the borrower checks each body
  against its own state.
- **Test:** `a_replica_that_moves_away_lends_until_its_successor_is_filled_or_it_dies`.
- **Cost:** A new field and a new kind of change in the catalog.
- **What failed:** We knew of the extra voter, and wrote it down as a cost. It broke a promise, and we had wrongly thought that a lender must be able to answer
  from its state.
