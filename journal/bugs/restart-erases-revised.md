# A restart just after a revision erased the new text and its files

- **Found by:** a model testing the clients.
- **How it showed:** The revised post was `unavailable` until its author returned. A plain stop of a one-node host did it.
- **Cause:** Replaying the revision erased the post's body again, by post and not by version, and had no body to put back.
- **Fix:** Until a replica has caught up, a revision with no body only puts its post in doubt. The cache is then compared with the last version, at the latest
  before the next flush.
- **Test:** `a_revision_that_is_replayed_keeps_its_text_and_a_first_fresh_read_finds_it`.
- **Cost:** One read of the cache for each replayed revision.
- **What failed:** Comparing at once fails twice: the files are not yet read, and the cache may hold a later version than the one being replayed.

A model reading that fix saw that a checkpoint between two replayed revisions settled the doubt by the earlier one, and so erased the later text.
`inheriting::a_checkpoint_between_two_replayed_revisions_*` reproduces it. A checkpoint now stores the doubts until the replica has caught up. Lenders and hidings had
[the same mistake](replay-erases-cached-text.md).
