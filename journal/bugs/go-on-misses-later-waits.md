# `go-on` missed the waits that showed after it began

- **How it showed:** `power_fails_everywhere_and_only_a_majority_returns` failed every time, once `status` also named a node's wait for a lease.
- **Cause:** That wait shows 1.5 s after a start, and the shards' waits after 3 s. A `go-on` between the two excused only the first, and failed after 20 s on the others.
- **Fix:** The operator's word covers every wait for the same absent nodes that shows while the command runs. A wait for any other node still needs a new command.
- **Tests:** That test, and `the_word_covers_a_later_wait_only_if_that_is_for_the_same_nodes`.
- **What is left:** The word names no start of any node, and is sent again every 200 ms. So it also covers a node that comes back as an image while the command runs, though that node's peers had voided it.
  That was so before for the shards that the command listed, and now holds for the later waits too. The word should carry the running nodes' starts, and be void once one changes.
