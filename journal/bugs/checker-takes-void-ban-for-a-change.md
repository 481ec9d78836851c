# The checker took a void ban for the end of a hiding

- **Found by:** the full run of the tests, in seed 3 of `aftermath`.
- **How it showed:** A banned member's reaction was reported as undone.
- **Cause:** A plain ban followed a hiding ban under a seal, and so was saved void, as the protocol says. The checker
  let every later ban end the hiding.
- **Fix:** A later ban ends it only if the member was unbanned in between.
- **Test:** `a_reaction_stays_hidden_after_a_void_ban`. `a_reaction_stays_hidden_under_a_later_plain_ban` still fails
  its record.
- **Cost:** None.
