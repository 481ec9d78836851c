# A retraction that left with an abandonment had no witness

- **Found by:** a model testing the clients and connectors.
- **How it showed:** After a restore its text showed again.
- **Cause:** Queued withdrawals were signed as one run, and a witness can carry only a run of retractions.
- **Fix:** The client gives retractions runs of their own. A client of an earlier release still mixes them.
- **Test:** `an_owner_witnesses_a_retraction_that_left_with_an_abandonment_and_came_before_a_restart`.
- **Cost:** One more signature when they are queued together.
