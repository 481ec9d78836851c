# A count of unread posts was older than its number

- **Found by** a model that tested real processes.
- **How it showed.** While others posted and retracted, about 3% of the fresh answers of `list-unread` had a count that was not the log's at their `seq`.
- **Cause.** It counted, let go of the view, and then read the view's number.
- **Fix.** A count comes with the place where it was made, and the answer states that. It counts again if the channels have changed meanwhile.
- **Test.** `mentions::a_fresh_count_of_unread_posts_is_that_of_its_number`.
- **Cost.** None.
- **What is left.** A private channel's count is of its own log, whose number the answer does not state.
