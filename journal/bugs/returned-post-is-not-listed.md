# A post that returned behind its author's removal was not recovered

- **Found by:** the [test of pairs](../pairs.md), in seed 5053.
- **How it showed:** After a restore, a removal was back before the removed member's posts. She then recovered her account. `fetch-records` exited with 0, and had none of them.
- **Cause:** The host searched a former member's posts only up to the entry that put them out. By the code, `retract-all` on another device missed them too.
- **Fix:** After a loss it searches the whole log.
- **Test:** `a_post_that_has_returned_behind_its_authors_removal_is_recovered`.
- **Cost:** On such a host, a former member can tell a private log's length to within 65,536 entries. A retraction's number already told them more.
