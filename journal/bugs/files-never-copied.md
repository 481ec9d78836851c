# A post's files or text never reached the host's caches

- **Found by** models testing members' texts, and the clients.
- **Showed as:** After half a minute without a majority a file was never uploaded (files-never-copied). A post that was hidden and shown again stayed blank once its owner was off (unhide-leaves-post-blank).
- **Cause:** An upload was deleted after five tries, was queued only for a pending edit, and was not queued again when the caches had dropped it.
- **Fix:** It stays on disk until a host that can confirm its answer has it, or has a later version. Tries grow rarer, down to one in ten minutes. An unhiding queues it again, and so does a saved post that comes from another device.
- **Test:** `keeping::an_upload_stays_owed_however_long_the_host_has_no_majority`, `keeping::what_a_hiding_took_from_the_caches_is_copied_there_again`, `keeping::the_text_of_a_post_that_was_hidden_is_copied_to_the_caches_again`. The last also passes without the fix, but only after a minute, when something that was not traced fetches the text.
- **Cost:** One more call for each post with files. A newly paired server offers all its member's files, and uploads those that the caches lack.
- **Also:** A wrong guess was that a ban which hides posts empties the caches too; a test showed that it does not. leaver-files-never-copied needed no change of its own, since the host takes a leaver's own parts.

## Four more ways in which a copy was never made

- **Found by** models testing peers (unhide-missed-files) and the operator's tools (suspended-group-stays-blank). Two more were leads from the code.
- **Showed as:** A post stayed blank, or without its file, though its owner had been online.
- **Cause:** Each debt hung on seeing one event. The owner's view had skipped the unhiding. The host asked only for what it might show, and so for nothing during a suspension or a hiding ban.
  A carrier delivered a post bare after the epoch's list was made. A revision passed the debt to a device that never paid it.
- **Fix:** Offers are made in every epoch. A member's posts are listed when a view has skipped entries, and their pending posts when a carrier may take them. The host takes an offer of whatever replicas may keep,
  unless a seal withholds it. A device that has a post's files uploads them for another device's revision.
- **Tests:** the last four in `e2e/refilling.rs`.
- **Cost:** After a jump a server offers all its member's posts in that group, at the usual pace, and each record comes down its line once. Posts that were queued when it met a carrier are offered too. This was not measured under load.
- **Limit:** An owner who has left a private group for good is not told of an unhiding, so [the host fetches their post](leaver-misses-unhiding.md).
