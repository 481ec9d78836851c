# The load tool's order check excused too much

- **Found by** a model that reviewed changed tests.
- **Cause.** It excused any edit behind a reaction that had raced its post, whether or not the client had unchained it, and then bound that edit to nothing.
- **Fix.** The client reports each unchaining. The check needs that report as well as the race, and binds the edit to the nearest link that did not race (`check/races.rs`).
- **Tests:** `an_edit_may_pass_only_a_link_that_raced_and_only_if_its_client_freed_it`, and `the_rejection_of_a_freed_edit_must_be_true_after_the_rest_of_its_chain`.
