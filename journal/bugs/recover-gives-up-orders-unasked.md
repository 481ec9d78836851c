# A recovery could undo an order without asking

- **Found by:** a model reading the project's own records.
- **How it showed:** A survivor had missed a purge, the other machines were gone, and `recover` ran where neither the authority nor the operator's record was. It exited with 0, and the purge was undone.
- **Cause:** A record that was not there counted as an empty one.
- **Fix:** If the catalog has lost its majority, two or more nodes are away or on new credentials, and the command has no record, it says what is at stake and needs `--without-orders`.
- **Test:** `a_recovery_asks_before_it_goes_on_with_no_copy_of_the_orders_in_reach`.
- **Cost:** One more question, also for an operator who never gave an order.
- **Left:** A record that is in reach is taken to be whole, though an order may have been given from another machine without the authority. `restore` does not ask.
