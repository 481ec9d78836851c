# `flush` needed no host after a leaving

- **Found by:** a model that tried to break [the last fix](flush-counts-too-early.md).
- **How it showed:** A member handed her group over and left, and the host was restored. `flush` exited with 0 before
  her server had connected, so both edits stayed lost. With 150 recovered posts in such a group, it also exited with 0
  and 4 by turns.
- **Cause:** It asked the host only about groups in which she was a member or had a record. The uploads that it listed
  waited up to five seconds for their next round.
- **Fix:** It waits for an answer about every group that she has not forgotten, and starts the uploads at once.
- **Test:** `flush_needs_the_host_also_for_a_group_that_was_left_with_no_post`. The uploads' delay has no test.
- **Cost:** One call for each such group.
