# A full reply of pages sent a personal server round for ever

- **Found by:** a model looking for hangs.
- **How it showed:** After 2,800 changes of a long description, or a raid of reactions, it fetched and threw away 8 MiB about ten times a second.
- **Cause:** The protocol lets a reply leave out its last pages. The client took that for a lie, and asked the same again.
- **Fix:** A reply that is full, and brings the first page, is taken. The pages that it left out stay wanted.
- **Test:** `pages_that_do_not_fit_one_reply_are_asked_for_again`.
- **Cost:** None.
