# A write passed a proof that another node had judged

- **Found by** one chance failure of `a_backlog_cannot_pass_the_proof_that_went_before_it_on_any_node`, on an overloaded machine.
- **Cause.** A node with no replica of the group has the shard's leader judge a proof. That leader answered once its own catalog had the halt. The asker then let its client's writes go, though its catalog had yet to hear, and they were given the lost numbers.
- **Fix.** The answer brings the halt, and the asker obeys it first.
- **Test.** `nor_on_a_node_that_has_no_replica_and_whose_catalog_is_behind`. Without the fix it saved the writes as entries 3 to 5 in two runs of three, since a halt also spreads with revocations.
