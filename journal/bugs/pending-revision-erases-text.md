# A revision whose text is pending erased the saved version

- **Found by:** a model reading the code.
- **How it showed:** A revision got its number, and its text did not reach a majority's disks, since they failed or lost power. The author saw `pending`, and the post was blank until their server next reached the host.
- **Cause:** An entry does not wait for its text, and applying it erases the version before.
- **Fix:** A majority syncs a revision's text in `bodies/staged` before its run is proposed, and a start puts such texts into transit again. If too few can, the run is put off and the post stays as it was.
  Only that connection's later runs in the same group wait behind it.
- **Tests:** `a_revision_gets_no_number_while_its_text_cannot_be_synced` and `the_text_of_a_revision_that_has_its_number_outlasts_a_crash_before_it_is_cached`.
- **Cost:** A revision waits for one more round trip and one more sync. That moved `hot-group`'s median time to `saved` from 11.3, 11.1 and 11.3 ms to 11.7, 11.9 and 12.9 ms, in three alternate runs each on a quiet machine with 32 cores.
  The text of a rejected one is on the disks for a few seconds. One with no verdict [stays while it can get one](staged-text-expires.md).
- **A bug of that fix:** A purged post's revision was written to disk too, which `a_purged_body_leaves_every_node_and_is_never_fetched_again` caught. It is now left out, and a purge erases the copies that are there.
- **Not chosen:** Holding the whole batch back. One long revision would then delay everyone's edits in its shard.

## What is left

A revision that is sent without its text still leaves the post blank: `a_post_keeps_some_text_while_that_of_its_revision_is_pending` is expected to fail.

- **Putting it off would change the protocol, and was not built.** A carrier may send an edit alone and expect a verdict. An edit would also have to say whether its text may be cached, and whether its author still has it.
- **The old version cannot be shown or kept.** The author may have revised the post to take words back, and was promised their erasure. If the new version forbids caching, its text never comes.

For the same reason a run that also holds a retraction or moderation waits only a second for its texts, and is then proposed without them.
