# A drain gave up an absent node's only copies, since one replica with holes counted as filled

- **Found by** a model testing the core, and one testing the operator's tools.
- **How it showed.** One replica had missed texts while it was down. A second was emptied or drained, and the third was stopped and drained. `drain` did not wait, and that node erased the only copies when it was started again.
- **Cause.** A cache that has once been filled stays so, whatever it misses later. Both the balancer and a new cache took one filled cache for all the texts.
- **Fix.** A saved text is on a majority, so only a majority of filled caches is sure to have it. A new cache is filled by such a majority, or by all its fellows. An absent node stays a lender unless such a majority is left.
- **Tests.** `a_drain_waits_for_an_absent_node_though_one_replica_that_missed_texts_counts_as_filled` and `a_dead_replica_that_is_replaced_lends_unless_a_majority_has_caches`.
- **Cost.** If one of three is dead and another gets a new cache, `remove` needs `--without-texts` whenever any text is missing.
