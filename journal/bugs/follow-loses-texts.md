# `follow` never printed a text that its entry came without

- **Found by** a model testing answers under faults. Later `one_node_of_three_is_enough_to_recover_from` timed out once on a loaded machine, waiting for a text.
  That this bug caused the timeout is inferred: the test did not record what was printed, and 36 more runs all passed. It now records that.
- **Showed as** entries with `"text": null` for posts that `read` had, after the follower's node restarted.
- **Cause.** A feed sends no bodies until a majority has confirmed it. The view fetched them later, but listeners got only the frame's own.
- **Fix.** A listener holds such a frame, asks for the bodies, and takes them from the view (`views/late_bodies.rs`). Withdrawals are checked after the wait.
- **Test.** `disasters::a_follower_gets_the_texts_that_were_posted_while_its_node_was_down`, which gets null without the fix.
- **Cost.** A text that nobody can supply holds up the stream for four seconds, or for up to thirty, marked stale, if the host does not answer.

## What that left

A model testing the clients found that long texts pushed each other out of the view while their frame waited (`follow-late-bodies-evicted`). And after the wait, a text never followed.

- **Fix.** Each entry of a frame goes as soon as it and those before it have their texts. One that goes without is owed, and a `text` line brings it later. The stream is stale while the host has yet to answer for one.
- **Tests.** `a_follower_that_catches_up_prints_more_text_than_a_view_holds` and `a_text_that_its_entry_was_printed_without_follows_when_it_comes`, in `lagging.rs`.
- **Cost.** `follow` has one more kind of line.
