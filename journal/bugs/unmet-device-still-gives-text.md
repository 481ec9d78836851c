# A device that waited for its pair still gave out some retracted texts

- **Found by:** a model testing personal servers.
- **How it showed:** After a restore had lost a retraction, the other device served the post if it had it by recovery or by a later import, and its file if a revision was queued.
- **Cause:** [The wait](paired-device-revives-text.md) listed what to withhold, by the places of edits. A recovered record has no edit, an import comes later, and a post counted by its newest edit.
- **Fix:** All is withheld but the posts that are known to be new: those that were pending when the server heard of the loss, or are dated later.
- **Test:** `nor_one_that_it_has_recovered_imported_since_or_begun_to_revise`.
- **Cost:** The text of a new revision of an earlier post waits for the paired device too.
