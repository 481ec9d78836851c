# A device delivered edits whose texts a thief had erased

- **Found by:** a model testing personal servers, as what [an earlier fix](erased-revision-destroys-saved-post.md) had left.
- **How it showed:** A laptop held a phone's pending revision, and a stolen device's retraction erased its text there. The laptop had not heard of the revocation, and delivered the revision bare, so the host erased the saved text.
  A queued post was likewise called saved with no text.
- **Cause:** Such edits were abandoned only once the revocation was known. By then the outbox had sent them, together with the retraction whose rejection told of it.
- **Fix:** One rule, in `store/textless.rs`. A pending post or revision whose text another key's retraction has erased goes neither to the host nor to a carrier. It is sent once a retraction holds, its text is back, or its abandonment is decided.
  It is abandoned when all those retractions prove void. One that has its number already is not called saved until the doubt ends.
- **Tests:** `a_device_that_has_missed_a_revocation_delivers_no_edit_whose_text_the_thief_has_erased` and `a_numbered_post_is_not_confirmed_while_its_text_is_erased_on_a_doubtful_word`. Both failed before.
- **Cost:** After an honest retraction on another device, the edit and those chained to it wait one more round trip, and carriers cannot get them saved. Each read of a pending text makes one more look-up.
  A revoked device keeps such an edit of another's as pending. A numbered post whose only text is gone stays pending until its member revises or retracts it, or dismisses the thief's retractions.
- **Not chosen:** Abandoning at once, as a device did for its own revisions. That adds entries after honest retractions, and a crash between the sync and the abandonment escapes it.
- **What was guessed wrong:** The first version looked for the record among a post's twins, which reads the edit again. The new test overflowed the stack.
