# A following backup carried a trial's orders to the real host

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** `cluster follow` was pointed at a restore with `--trial`, and then at the real cluster again. A suspension from the trial came into force there.
- **Cause:** The backup exchanges orders with any node that has the host's key, and a trial has it.
- **Fix:** A folder or a file that has the real host's backup is refused for a trial, and a trial's folder is refused for the real host. A trial's orders enter a new folder only once its index says whose it is.
- **Test:** `a_trial_is_not_followed_into_the_real_backups_folder`.
