# A banned member can get words into an export (open)

- **Found by:** a model reading the project's own records.
- **How it showed:** A run held a retraction, which was saved, and a new name, which was rejected. The evidence for the retraction has the name. No reader is shown it.
- **Cause:** Evidence is the whole signed run.
- **Fix:** None was built.
- **Test:** `the_evidence_for_a_log_holds_no_words_that_a_banned_member_was_refused`, which is expected to fail.
- **What would do:** A run's signature covers only its edits' ids, so evidence could give the id in place of a rejected edit. That is a new format of exports, which released auditors would refuse.
