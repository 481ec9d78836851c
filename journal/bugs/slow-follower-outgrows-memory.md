# What waited for a slow `follow` was bounded only once a second

- **Found by:** a model reading the project's history, in which a test that failed half its runs had been deleted.
- **How it showed:** A `follow` was stopped while 75 MB of posts came. In half the runs the server kept all of them for it, past its bound of 64 MiB. No run missed an entry without being told.
- **Cause:** The server added up its memory once a second, and the posts could come faster than that.
- **Fix:** At most 48 MiB wait for the listeners of a group, which is checked as each frame comes.
- **Test:** `a_follower_whose_news_outgrows_the_servers_memory_is_told_that_it_skipped`, with the same load and checks as before.
- **Cost:** A listener skips at 48 MiB, where it could be about 55 behind.
