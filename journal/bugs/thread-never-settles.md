# A long thread never settled

- **Found by:** a model testing reads.
- **How it showed:** In a quiet group of 20,600 with 21 hiding bans, a different half of 120 popular replies showed no reaction at each rendering. Replies of over 8 MiB
  in all, and the page of pins, flickered likewise.
- **Cause:** The page asked for each post by itself, so nothing bounded their pages and bodies together, and they pushed each other out of the view.
- **Fix:** A thread shows the newest replies that fit, and says how many are only in the channel. A page of pins ends where they no longer fit.
- **Test:** `whole_reads::a_thread_shows_whole_the_replies_that_a_view_can_hold_at_once_and_counts_the_rest`.
- **Cost:** Such a thread shows fewer than 200 replies: about 48 in that group.
