# A revision whose text a thief had erased destroyed the saved post

- **Found by:** a model testing personal servers.
- **How it showed:** A stolen device retracted a post that had a queued revision, and was then revoked. The other device sent the revision without its text, and called it saved. The host erased the version that it had.
- **Cause:** A pending edit whose record was erased was sent all the same, on the assumption that the retraction would bar it.
- **Fix:** A device abandons its own pending revision once another's unsaved retraction has erased the text. It abandons any such post or revision once it knows that device to be revoked.
- **Test:** `queued_edits_whose_texts_a_thief_has_erased_are_abandoned_and_destroy_nothing`.
- **Cost:** After an honest retraction on another device, a queued revision may be rejected as `abandoned` in place of `retracted`.
