# `--was-trial` did not keep a trial's orders out of a restore

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** A real restore with the trial's `host.key`, or from the trial's backup, obeyed the trial's orders in spite of `--was-trial`.
- **Cause:** The operator's word was applied only to their own folder of orders. Those beside the host key and in the backup were taken first.
- **Fix:** A trial's authority is asked about like any other record of a restore. It keeps the real orders that it began with in `orders.inherited`, which always count. A real restore refuses a trial's backup, unless `--was-real` names it.
- **Test:** `neither_a_trials_backup_nor_its_authority_binds_a_real_restore`.
