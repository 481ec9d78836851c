# A queued retraction waited for a seal

- **Found by:** a model testing the clients and connectors.
- **How it showed:** It was never sent while its author's join had no proof.
- **Cause:** All of a member's queued edits were held behind that join.
- **Fix:** Withdrawals go once the returning edits have their answers.
- **Test:** `a_queued_retraction_does_not_wait_with_a_join_for_the_seal`.
- **Cost:** None.
