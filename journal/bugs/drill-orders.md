# Orders given on a trial restore bound the real cluster

- **Found by** a model testing the operator's tools (`drill-outranks-orders`, `drill-voids-proofs`).
- **How it showed.** A `resume` in a rehearsal outranked a later real `suspend`. A `replace-key` there made the real cluster's own key count as replaced.
- **Cause.** The operator's record had one file for each host key, which a trial shares.
- **Fix.** Each restored cluster has its own file. `recover` reads none of a later cluster. A backup, an order or a recovery shows that its cluster is still in use, and sets later clusters' files aside.
- **Test.** `the_orders_of_a_trial_bind_no_cluster_that_has_been_in_use_since`.
- **Left.** A trial, then no command on the real cluster, then a restore of a backup from before the trial. The operator's machine then holds exactly what it would after a real restore, a stolen node,
  `replace-key` and a second disaster, where the order must stand. So it stands, and `restore` names the file. `drill-voids-proofs` shows this, unless `RECOVER=1`, and so does `the_orders_of_a_trial_do_not_bind_the_very_next_restore`, which is expected to fail.
