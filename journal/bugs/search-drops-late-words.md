# A search left out every word past the sixteenth

- **Found by:** a model going through the bounds of the personal server.
- **How it showed:** A pasted sentence found posts that had only its first 16 words.
- **Cause:** The query was cut to fit the bits that sift the posts.
- **Fix:** A post that passes the sieve is checked for the other words too.
- **Test:** `every_word_of_a_long_query_counts`.
- **Cost:** None for a shorter query.
