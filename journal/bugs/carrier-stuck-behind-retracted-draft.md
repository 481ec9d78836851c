# A carrier could not save posts behind a retracted draft

- **How it showed:** Offline, a member wrote a draft and two posts on a laptop, and retracted the draft on a phone. A fellow member carried the edits to the host, where the two posts waited until their author was back.
- **Cause:** [An earlier fix](siblings-erased-revision-destroys-post.md) offered carriers no edit whose text another key's undecided retraction had erased. The posts were chained to the draft, which the carrier never got.
- **Fix:** The carrier keeps the rule itself (`client/peer/cargo/vetoes.rs`). It takes the draft with the retraction, and sends it once that retraction holds. If the retracting key proves to be revoked, it lets go of the draft.
  This also covers a carrier that had a text first, and erased it for a thief's retraction later. That one used to deliver the edit blank.
- **Tests:** `a_carrier_saves_a_post_behind_a_draft_that_another_device_has_retracted` and `a_text_that_another_key_has_retracted_is_sent_only_once_that_retraction_holds`.
- **Cost:** Behind a thief's retraction, the later posts still wait for their author, who alone can abandon the draft.
- **Why that stays:** A carrier could pass the draft only with the signature that frees the next post from its `after`. That frees it from all that came before the draft too, such as a join or a ban, and the carrier would choose when to use it. The wait ends as soon as the author reaches the host.
