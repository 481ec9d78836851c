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

## A revision that comes without its text

That still left the post blank, and so did a run that also held a retraction, which waits only a second for its texts.

- **Fix:** The node that proposes a run names the revisions whose texts have not come or are not synced. The rules then reject them as usual, but answer `waiting` in place of saving them. A proved return passes as before.
- **The waiver:** After a disaster an author's server keeps texts back, perhaps for as long as a paired device is away. Its later edits would wait as long. So a device that sends its own revision without the text signs `textless`.
- **Test:** `a_post_keeps_some_text_while_that_of_its_revision_is_pending`.
- **Cost:** A carrier is never given a text that forbids caching, so such a revision is saved only when its author reaches the host.
- **Not chosen:** The retry `text`, which halts a whole queue and reads as `no_majority`. Keeping the old version, whose erasure the author was promised.

## A revision whose text a carrier flags

The flag `uncached` beside a text is not signed. So a dishonest carrier that had a revision's text could set it, and the post was then blank until its author was back.

- **Fix:** A text that only this flag keeps off the disks counts as not having come. The revision waits, unless its author signs `textless`, as the client library does for it. A record that says `uncacheable` is pinned by the signed edit, and needs nothing more.
- **Not chosen:** Ignoring the flag, which would cache what an older program's member had forbidden.
- **Test:** `a_post_keeps_some_text_while_that_of_its_revision_is_pending` has that case too.
