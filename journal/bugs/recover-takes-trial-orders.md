# A recovery took a rehearsal's orders

- **Found by** a model testing the operator's tools.
- **How it showed.** A post was purged in a rehearsal. The real host was restored on another machine, and later recovered, and the real post was then purged for good.
- **Cause.** `recover` merged the operator's files of every cluster that began earlier. Only `restore` had been taught to ask whether one was a trial.
- **Fix.** Both commands use one rule (`orders/trials.rs`): an earlier restore that has an order which the cluster lacks needs `--was-trial` or `--was-real`.
- **Test:** `restoring::a_recovery_asks_about_an_earlier_restore_whose_orders_the_cluster_lacks`.
- **Cost.** In that case a recovery takes a second command.
- **Not chosen.** To read only the cluster's own file, which would silently drop a real order that the restore had missed.
