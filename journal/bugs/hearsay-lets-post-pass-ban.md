# Another device's word let a post pass a ban

- **Found by:** a model reading the journal, where it stood as [a fix's cost](hearsay-blocks-carriers.md).
- **How it showed:** An export or a paired device said that a pending ban was saved. The next post went with no guard,
  and was saved though the ban was rejected.
- **Cause:** Every verdict from the member's own devices was believed, and one of those may be stolen.
- **Fix:** A verdict that would free the texts behind a pending ban or the like counts only with the host's signed
  proof. An honest device sends that along. A failure is still believed, since it frees nothing.
- **Test:** `no_post_passes_a_ban_on_the_unproved_word_that_it_is_saved`, which failed before.
- **Cost:** If the other device has no proof, the ban stays pending until the host is in reach, and the two go on
  syncing every second.
