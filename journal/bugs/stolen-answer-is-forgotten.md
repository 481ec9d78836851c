# A second restore forgot that the keys were called stolen

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** `restore` or `recover` was given `--replaced-keys stolen`. A later restore from the same backup and authority believed those keys.
- **Cause:** The answer became an order of the new cluster, but was not written into the operator's own record as other orders are.
- **Fix:** Both commands write it down.
- **Test:** `a_key_that_was_called_stolen_stays_void_in_a_restore_with_the_first_authority`.
