# An erasure that was owed to old files took a newer version too

- **Found by:** a model reading the cache's code. A test of the store then showed it.
- **How it showed:** A post was revised while a node was still reading its cache after a start, and the node stopped again before it had finished. The next start erased the new text, which had been synced. Two power cuts could do that to every replica.
- **Cause:** Erasures that are owed to unread files are noted by the post's key alone. At the next start every file is unread, also the one with the new version.
- **Fix:** The note's name says below which file it holds, and no new text goes into a file below that. A note of an earlier release gets its bound at the first start.
- **Test:** `an_erasure_that_is_owed_to_old_files_spares_the_version_that_came_after_it`.
- **Cost:** `bodies/N/erased` is now `erased-BOUND`, in format 7 of the node's folder.
