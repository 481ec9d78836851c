# A second `recover` erased the texts that the first had spared

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a power cut and one lost disk, `recover --images no` was cut short by a crash. Run again, it erased the caches of every shard that had yet to resume.
- **Cause:** Entering an epoch takes the replicas' former identities, which were the only evidence that they had merely rebooted.
- **Fix:** Before it enters, the node that such a shard goes on from notes that it is whole. The next recovery believes that for as long as this copy has given no other node a vote, since nothing can have been saved elsewhere.
- **Test:** `a_recovery_that_a_crash_cuts_short_costs_no_text_of_a_shard_that_had_only_rebooted`.
- **Cost:** A small file in the data folder.
- **Not chosen:** Keeping the former identities would let the old majority vote in the new epoch.
