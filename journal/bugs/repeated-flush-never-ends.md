# A repeated `flush` never ended

- **Found by:** the [test of pairs](../pairs.md), in the seeds 1000, 1009 and 1016, on overloaded cores.
- **How it showed:** `flush` exited with 4 for 90 seconds, though it was run again and again. The seeds passed on idle cores.
- **Cause:** In a group that its member has left, each `flush` listed all their posts as owed anew. So if one round of offers took longer than
  `--wait`, each run undid the progress of the last. A thin line or many posts would do the same.
- **How it was found:** By reading, since 18 more runs of those seeds passed, six of them beside 48 busy loops on two cores. In place of slowing
  the round we then shortened the wait, to 0. All three seeds stayed at 4 for 90 seconds without the fix, and passed with it. The output of the
  first failures was not kept, so that shows this cause to be enough, and not that they had no other.
- **Fix:** A `flush` that comes within a minute of an unfinished one goes on with its list.
- **Test:** `a_flush_that_is_repeated_ends_though_no_round_of_offers_fits_in_its_wait`.
- **Cost:** Such a run counts the host's word on a text from the earlier ones.
