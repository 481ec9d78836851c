# A live edit could wait for its backlog's turn

- **Seen:** in one run of `half-on-two-cores`, one live edit of 180,000 took 44 s. It was written 10 s after the storm's servers had returned. We did not trace it, so that this was its cause is an inference.
- **Cause:** a live edit has the backlog that it must follow sent as live. That was worked out once, as it was written. If its view turned stale before it was sent, it was held back for an earlier post in the backlog, which nothing hurried.
- **Fix:** whenever a live edit is held back for an edit in the backlog, or the host says that it waits for one, the backlog up to there is sent as live. The reach is still 2,048 edits.
- **Test:** `a_live_post_hurries_the_backlog_that_it_comes_to_wait_for_when_its_view_turns_stale`, which fails without the fix.
