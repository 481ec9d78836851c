# A recovery went on under a key that its own orders had replaced

- **Found by:** a model testing the fixes to the operator's tools.
- **How it showed:** After going back from a real restore to the old machines, the edits that were saved on the restore
  stayed pending, and `recover` exited with 0.
- **Cause:** The fix for [a purge that a recovery undid](recover-undoes-restored-purge.md) handed the old cluster the
  restore's orders, and so also the replacement of its key.
- **Fix:** Such a recovery ends by making a new key, or fails if it has no authority.
- **Test:** `the_orders_of_a_real_restore_bind_the_cluster_that_the_operator_goes_back_to`.
- **Cost:** That recovery needs `--authority`.
