# `recover` undid a purge that was given on a real restore

- **Found by:** a model testing the operator's tools.
- **How it showed:** The operator restored with `--real`, purged a post, went back to the old machines and recovered them. The command called the restore a trial, ignored `--was-real`, and exited with 0. A new reader got the purged text.
- **Cause:** Any command that found a cluster in use took every later restore for a trial. That rule was older than `--real` and `--trial`.
- **Fix:** Only the orders of a restore with `--trial` are set aside unasked. `recover` asks about all others, earlier or later, and `--was-real` also takes back orders that were set aside. So an order on a trial that is still running no longer sets a real restore's record aside either.
- **Test:** `the_orders_of_a_real_restore_bind_the_cluster_that_the_operator_goes_back_to`.
- **Cost:** One more question. `the_orders_of_a_trial_bind_no_cluster_that_has_been_in_use_since` rehearses without `--trial`, and now has to answer it.
