# A node answered `busy` for as long as it heard a holder of a share that it could not ask

- **Found by** a model reading the project's records.
- **How it showed.** A node restarted with only its quick links open. It took no edit from any sender who wanted proofs.
- **Cause.** It waited for whoever it heard on the quick lane, but asked only nodes with both lanes, and on the other one.
- **Fix.** It asks on the lane that it hears on.
- **Test.** `a_node_that_hears_the_holders_of_shares_on_one_lane_only_takes_edits`.
- **Cost.** None.
