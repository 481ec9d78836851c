# `account recover` did not bring back signed edits

- **Found by:** a model reading the manual's limits.
- **How it showed:** A member recovered their account, and the host was then restored from before their posts. Those were listed as `lost`, and never returned.
- **Cause:** Only records were fetched. To bring an edit back takes its signed run and the host's proof.
- **Fix:** The host [gives a member their own runs](../fetching-own-edits.md), and the server stores each edit with its proof, as if a paired device had given it.
- **Test:** `a_recovered_server_brings_back_what_the_host_then_loses`, which failed before. `after_a_restore_a_new_device_gives_back_a_recovered_record_or_lists_it_as_lost` and two other tests of records without edits now use posts that shared a run, in place of ones that were sent alone.
- **Cost:** `records` lists by date, since fetched edits come a group at a time. A recovery downloads all the member's edits, and they count towards a signed-up member's room. The host reads one block of evidence for each run.
- **What is left:** Another key's edits that shared a run, as queued ones do, still come back only as records.
