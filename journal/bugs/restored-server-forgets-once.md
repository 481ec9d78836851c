# A restored server posted twice for one `once`

- **Found by:** a model testing backups.
- **How it showed:** A bot repeated a write after `hearth restore`, and the group had its post twice.
- **Cause:** `once` is an edit's nonce. Posts from after the backup came back as records, without their edits.
- **Fix:** Catching up [fetches the edits too](../fetching-own-edits.md). Until it has done so for a group, a write whose `once` is unknown waits three seconds and is then refused as unavailable.
  A retraction never waits. Nor does a write that says `first`, as the command line and the web app do the first time that they send one.
- **Test:** `a_write_that_is_repeated_after_a_restore_gets_its_first_edit`, which failed before.
- **Cost:** A bot that does not say `first` cannot write on a restored server before that has reached its host.
- **What is left:** The host has no entry for a rejected edit, so a repeat of one from after the backup is judged anew.
