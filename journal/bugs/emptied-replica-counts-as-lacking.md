# A replica that was still copying texts counted as lacking them

- **Found by:** the model that made [the earlier fix](silent-replica-counts-as-lacking.md), by reading.
- **How it showed:** A text was saved on two nodes. One was emptied, and the other did not answer. The third node's fresh reply called the post `unavailable`.
- **Cause:** Any majority has each saved text only if none of it has lost its cache since.
- **Fix:** Each answer says whether its cache is filled. A search is sure once a majority of the voters has answered from filled caches, or every voter and lender has answered.
- **Test:** `nor_is_it_on_the_word_of_a_replica_that_was_emptied_and_has_yet_to_copy_it`.
- **Cost:** While one node is away and another has yet to fill its cache, a reply that lacks a text is `stale`.
