# A post that was sent again during a restart overwrote its saved revision

- **Found by:** a model testing the core.
- **How it showed:** All nodes were killed just after a post and its revision were saved. A carrier sent the post again while they started, and the revision's text was then on no disk.
- **Cause:** A replayed entry cached whatever text waited for it, though the cache was ahead of the state. Erasing allowed for that, but storing did not, by either way into the cache.
- **Fix:** Until the state is level, no body takes the place of one that may be later. It waits, and its entry is a hole meanwhile. No revision erases a text that is labelled with its own entry or a later one.
- **Test:** `a_post_that_is_sent_again_during_a_replay_does_not_overwrite_its_revision`.
- **Cost:** One more look at the index for each revision.
