# A returning join could show strangers who was in a group that had gone private

- **Found by** a model that read the journal's list of what was left. It was not run.
- **How it showed.** A restore loses a change to private and a later join. The joiner returns first, and the group is public again with their name in it.
- **Cause.** The host's word on that change came only with the verdicts of texts. Anyone else asked for it a little later, and could be cut off first.
- **Fix.** It comes with the verdict of any edit that is saved in a private group. A server recalls it before it sends anything.
- **Tests.** `the_verdict_on_a_join_comes_with_the_word_that_its_group_has_gone_private`.
- **Cost.** A few hundred bytes with each such verdict, and one signature for each command.
- **Left.** [Carried edits, and a change that is older than four closings.](../limits-tried-again.md#a-group-that-had-gone-private-shows-who-posted-when-s7)
