# A move to a node that could not take it was never called off

- **Found by** a model testing nodes (`move-that-cannot-arrive`).
- **How it showed.** With two of six nodes cut off from each other, or one with a hung disk, the drain of a sound node never ended.
- **Cause.** Any node that answered the catalog's leader was up. And a replica that could not reach its leader never filled its cache, so the drained node stayed a lender.
- **Fix.** Each node's answer to the census says whether its disk is held up, and whom it has had no link to for ten seconds. A stalled node takes no shards, and shows so in `cluster status`.
  A move to one that is stalled or out of the shard's reach goes elsewhere. A replica that cannot reach its leader holds up a lender no more than one that is away.
- **Test.** `a_drain_goes_around_a_node_that_is_stalled_or_out_of_a_shards_reach`.
- **What failed.** At first one side's word made a cut, so a node that had just come back could seem cut off. One drain in the tests then ended before the newcomer had its texts. Both must now say so.
- **Left.** A line that is slow but stays open calls no move off. A broken link of the catalog's own leader was [fixed later](steward-blind-past-broken-link.md).
