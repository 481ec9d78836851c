# A relay called a post's current version replaced

- **Found by** the checker's short run, once. The history was not kept, so the cause comes from reading, and a test shows that it gives this answer.
- **Cause.** A relay asks a node once for all its readers, waits until its feed has caught up, and stated the feed's head as the reply's `seq`. The node's reasons were older than that.
  A reader had asked for a version just before its revision was saved. That entry should have voided the answer, but a second reader's question had taken its place in the list.
  An unhiding or the end of a seal voids nothing, so `withdrawn` and `withheld` could be wrong in the same way.
- **Wrong guess.** That the relay judged by its mirror. It never does.
- **Fix.** A reason keeps the number at which it was given, and the reply states no later one. Clients already disregard reasons from before their view.
- **The same at a node.** One that lags cannot tell an old version from one that it has yet to hear of. A stale replica therefore never says `replaced`.
- **Tests.** `a_reason_for_absence_is_not_passed_off_as_of_a_later_entry` and `a_node_that_lags_does_not_call_the_current_version_replaced`. Both failed before.
