# `retract-all` skipped a recovered post that the host had lost

- **Found by:** a model testing personal servers.
- **How it showed:** It exited with 0 and kept the text. The mislaid device later brought the post back, and everyone read it.
- **Cause:** Such a record has the number 0, which counted as one that an earlier search had covered.
- **Fix:** It is retracted like any lost post.
- **Test:** `retracting_everything_takes_a_recovered_post_that_the_host_has_lost`.
- **Cost:** None was found.
