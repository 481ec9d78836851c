# A carrier's copy of an edit passed a ban, once an edit between them was abandoned

- **Found by** a model that was fixing the order, from the code. [The first fix](chains-that-do-not-hold.md) covered only texts and edits that set the same thing.
- **It showed** on real servers: a member queued a ban and two new channels, and abandoned the first channel. The carrier had the second saved while the ban still waited.
- **Cause.** The host rejects an abandoned edit at once, which frees what follows it. A carrier sent a whole chain together.
- **Fix.** A carrier sends an edit only once the earlier ones in its chain have verdicts. It need not wait for the edit's own `after`, nor for posts and other light edits if it is one itself (`peer/cargo/chains.rs`).
- **Test:** e2e `carriers::a_carrier_lets_no_edit_pass_a_ban_by_way_of_an_abandoned_one`.
- **Cost.** A carrier takes two round trips for every two edits of a chain of moderation.
- **Not chosen.** To have the host keep an abandoned edit in its turn. For a client of an earlier release, abandoning is the only way out of a chain whose start is missing.
- **Limit.** A carrier of an earlier release, or one that lacks part of the chain, does not wait.
  Client `order::random::no_edit_passes_another_by_way_of_a_carrier_that_lacks_part_of_their_chain` shows the second, as an expected failure.
  To make a carrier wait for all of an author's earlier edits when it lacks a link would hold edits behind any that is jammed, so that was not done.
- **The author's own server** had [the same mistake](author-passes-abandoned-link.md).
