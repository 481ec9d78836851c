# An import brought back a rejected post that was retracted since

- **Found by** a model testing leaks and erasure.
- **Showed as:** `records` listed the text for good.
- **Cause:** The sweep asked only about posts in the log.
- **Fix:** `getOwnPosts` takes the ids of rejected posts, and lists those for which the host holds a bar.
- **Test:** `retracted::an_import_brings_back_no_rejected_post_that_was_retracted_since`.
- **Cost:** One more call in each sweep of a group in which the member has a rejected post.
- **Also:** The host holds no bar under rules 1, nor for a rejected post that `retract-all` erased, and it tells nothing to someone who was never a member.
