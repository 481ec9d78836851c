# The property test of order compared only part of the state

- **Found by** a model that compared it with what was asked for.
- **Cause.** It left out posts, revisions, hidings, reactions, pins, names, invites, requests to join and the owner. Its scripts seldom abandoned an edit.
- **Fix.** It compares all of those (`order/state.rs`). It leaves out a post, revision, reaction or pin only where an allowed overtaking may change its verdict. The old seeds keep their scripts, and 240 more have many abandonments.
- **One more allowance.** A post that is being retracted may be rejected for another reason, since nothing waits for it. Three of the further seeds met that.
- **Measured,** with the first version of that fix. Of the old kind of script, 10,000 seeds pass. Of the new kind, 2 of the first 10,000 meet [an open case](../members-order.md).
  If the client holds nothing back, 164 of the 240 old seeds fail, and if it chains nothing either, all do. The new parts of the state alone then fail 71.
- **Limits.** The test has one author, and runs the client library against the rules, with no personal server. It does not write a founding, or the edits that follow a loss.
  It does not compare the verdicts of withdrawals, or the readers of a post that waits for slow mode. In one further seed of the new kind, a reaction passed a repeat of its post's retraction, which changed no verdict.
