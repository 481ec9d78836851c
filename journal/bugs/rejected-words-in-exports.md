# A banned member can get words into an export (open)

- **Found by:** a model reading the project's own records.
- **How it showed:** A run held a retraction, which was saved, and a new name, which was rejected. The evidence for the retraction has the name. No reader is shown it.
- **Cause:** Evidence is the whole signed run.
- **Fix:** None can keep such words out. A banned member's retraction must be saved, and its evidence must have every byte that they signed. One retraction carried 28 readable characters: `a_banned_members_retraction_is_saved_and_proved_whatever_bytes_they_put_into_it`.
- **Test:** `the_evidence_for_a_log_holds_no_words_that_a_banned_member_was_refused`, which is expected to fail.
- **What would narrow it, and was not built:** A run's signature covers only its edits' ids, so evidence could give the id in place of a rejected edit. That is a new format of exports, which released auditors would refuse. A banned member could then make any group fail their audits.
