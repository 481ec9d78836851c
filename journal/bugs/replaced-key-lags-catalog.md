# A node that was away could believe a replaced key for a moment

- **Found by** a model fixing recovery, when `only_the_key_in_use_attests_and_only_an_epoch_that_there_was` began to fail in 2 of 12 runs.
- **How it showed.** The key was replaced while a node was down, and the others restarted at once. The node came back, had its catalog confirmed, and admitted an edit on the old key's word.
- **Cause.** Taking a key puts the order in each node's book, and the catalog got it from there only at the next second's tick. `replace-key` closes that gap with its next request, but the admin port alone
  did not, and a recovery left the same gap for every order that it had gathered. A change in the recovery's timing exposed it.
- **Fix.** Both now answer only once the replicated catalog has all the node's orders.
- **Test.** The one above.
