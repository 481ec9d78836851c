# `go-on` missed the waits that showed after it began

- **How it showed:** `power_fails_everywhere_and_only_a_majority_returns` failed every time, once `status` also named a node's wait for a lease.
- **Cause:** That wait shows 1.5 s after a start, and the shards' waits after 3 s. A `go-on` between the two excused only the first, and failed after 20 s on the others.
- **Fix:** The operator's word covers every wait for the same absent nodes that shows while the command runs. A wait for any other node still needs a new command.
- **Tests:** That test, and `the_word_covers_a_later_wait_only_if_that_is_for_the_same_nodes`.

## The word covered a node that started while it was repeated

- **Found by:** a model reading the code. The word named no start of any node, and was sent again every 200 ms for up to 20 s. So it also covered a node that came back as an image meanwhile, though that node's peers had voided it.
- **Fix:** The word names the random nonce of each running node's start. A node takes it only if its own start and those of all the nodes that it hears are named. It checks that on the thread that acts on the word, so no start can come in between.
- **Not chosen:** Having the command stop once it sees a new start. A peer could take the word before the command had seen that.
- **Cost:** Any node's start voids the word, even if it has no part in the wait. The operator then repeats the command.
- **Tests:** `a_word_to_go_on_that_is_repeated_covers_no_node_that_has_started_since` and `the_operators_word_does_nothing_for_a_node_that_has_rebooted_since_it_was_given`.
