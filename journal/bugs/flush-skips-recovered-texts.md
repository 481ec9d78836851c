# Recovered texts were not given back after a restore

- **Found by:** a model testing the clients and connectors.
- **How it showed:** `flush` exited with 0, and the posts stayed blank.
- **Cause:** A new epoch listed what is owed from the table of edits, and a recovered record has no edit.
- **Fix:** Those records are owed too.
- **Test:** `a_recovered_text_is_given_back_before_flush_ends`.
- **Cost:** They go one at a time.
