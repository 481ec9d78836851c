# A server showed a text again though it knew of the retraction

- **Found by** models testing leaks, and members' return after a loss.
- **Showed as:** The author fetched the text back while the retraction was pending (retracted-text-returns), a peer kept it and passed it on (peer-keeps-retracted), and a reader showed it again after a restore (restore-revives-text).
- **Cause:** A retraction dropped the body once. The view then took the post for unavailable, and asked for it.
- **Fix:** Known retractions are on disk (`store/retractions.rs`), and bar the post in the client (`client/barring.rs`). A view takes no barred body, and none is given to a peer or the host. A bar ends if its key proves to be revoked.
- **Test:** `retracted::the_author_does_not_fetch_…`, `retracted::a_peer_that_has_taken_…`, `retracted::a_reader_who_saw_…`, `retracted::a_text_is_shown_again_…`.
- **Cost:** A row and an entry in memory for each retraction seen, up to 50,000 in a group, and a look-up for each body.
- **Also:** After a restore, a reader who never saw the retraction is still served the text by a device that missed it. Mending that needs a way for a witness to show the host its signed frame, which was not built.
