# A revision whose text is pending erases the saved version (open)

- **Found by:** a model reading the code.
- **How it showed:** A revision gets its number, and its text does not reach a majority: a carrier dropped it, or the power failed within milliseconds. The author sees `pending`, and the post is blank until their server next reaches the host.
- **Cause:** An entry does not wait for its text, and applying it erases the version before.
- **Fix:** None was built.
- **Test:** `a_post_keeps_some_text_while_that_of_its_revision_is_pending`, which is expected to fail.
- **Why the old version is not kept:** Once the log has the revision, every view refuses the old text, so nobody could be given it. And a revision that comes bare may be one that forbids caching, whose old version must be erased.
- **What would do:** For a revision that comes with its text, sync that on a majority before the entry is proposed. That needs a store for undecided texts, and a wait in admission that keeps each sender's order. It would not help with a bare one.
