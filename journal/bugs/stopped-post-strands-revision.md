# An edit that named a post that was not sent stayed pending

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`, which made it reachable behind bans.
- **How it showed:** A later revision, reply or reaction waited until it was abandoned. Other edits passed it.
- **Cause:** `stop_exposed` refuses only what is queued at that moment, and the host never decides the stopped post.
- **Fix:** When the host answers that an edit waits for a stopped one, all that names that one is stopped too. It keeps its text, and can be sent again after the post.
- **Test:** `failed_closings::what_is_later_built_on_a_stopped_post_is_stopped_too_and_can_be_sent_again`.
- **Cost:** One look-up in a set for each `waiting` answer.
- **Not chosen:** To refuse the write. A carrier may have delivered the post unseen, and its author could then never revise it.
