# A revision destroyed or dropped a post's files

- **Found by** a model testing members' texts and files.
- **Showed as:** After a revision from a device that had not synced, nobody could open the post's files (revise-loses-file), or the post had lost them and its `--no-cache` (revise-drops-files).
- **Cause:** The device copied the list of files but not their parts, which nodes erase at a revision. If it could not see the post it assumed that there were none, and later revisions copied that rejected, empty one.
- **Fix:** A revision is made only from a version that stands, and with every part in hand, fetched if need be. Otherwise it is refused (`writes/revising.rs`).
- **Test:** `keeping::a_revision_from_a_device_that_lacks_the_files_keeps_them`, `keeping::a_device_that_cannot_see_what_a_post_holds_makes_no_revision_of_it`.
- **Cost:** Such a revision downloads up to 5 MiB first. A post whose files are lost everywhere cannot be revised, only retracted.
