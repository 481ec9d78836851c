# A long list of popular pins lacked posts or counts for ever

- **Found by:** a model testing reads.
- **How it showed:** In a group of 20,600 with 21 hiding bans, `pins --list` gave 72 of 100 popular posts for ever, marked stale.
- **Cause:** An exact count needs one page for each 1,024 members among whom one is hidden. A post whose pages did not fit was dropped whole, and pins have no paging.
  This was a regression of `fresh-reads-not-whole.md`.
- **Fix:** Every pin is taken first. The read then keeps the hidden members' rows of each reactors page from look to look, so the view need not hold them all at once (`views/tallies.rs`).
  It begins again if the hiding bans change, a reaction is cleared, a hidden member's reaction is saved, or the view jumps. So the answer is still of one number.
- **Tests:** `whole_reads::no_pin_is_left_out_for_the_counts_of_another` now wants a fresh answer with every count exact, and failed before.
  `views::hidden_reactions_hold_through_others_reactions_but_not_through_a_clearing` holds the rule for beginning again.
- **Cost:** Such a read fetches those pages each time, 2,100 in the story, and they push other pages out of the view. A view makes one more comparison for each entry.
- **What failed:** The first fix took as many counts as fitted, and left the answer stale. We had thought that kept counts are exact only while the group does not move, but other members' reactions do not touch the kept rows.
