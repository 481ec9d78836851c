# A search dropped matches, and said that it was complete

- **Found by** models that tested real processes.
- **How it showed.** About one search in seven lacked a post that was revised twice a second, though every version matched. The first search after a suspension found nothing. Both were fresh and complete.
- **Cause.** Search asks the host for its matches, to learn of purges. It dropped each that was absent for any reason, after it had worked out its coverage.
- **Fix.** Each reason has its own meaning. A replaced match stays, and is checked against the version that the view shows. A withheld one counts as unavailable. Only a withdrawn one just goes.
- **Test.** `searching::a_search_that_lacks_a_post_which_is_being_revised_or_is_withheld_says_so`.
- **Cost.** None.
