# `recover` passed over a following backup that had been restarted

- **Found by:** a model testing the operator's tools. Its script was lost, so this account is worked out from the fix and its test.
- **How it showed:** The backup was restarted after the disaster. `recover` gave up edits that it held, and did not ask.
- **Cause:** The backup told the nodes how far it reached only while all of its files were checked. After a restart that can take a look at a cluster with a majority, which there no longer was.
- **Fix:** It always reports how far its index reaches. Only the lag depends on the files being sound.
- **Test:** `a_recovery_asks_about_a_backup_that_has_been_restarted_since_the_disaster`.
- **Cost:** `recover` also asks about a backup that turns out to be damaged.
