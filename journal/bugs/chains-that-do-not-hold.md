# An edit could pass one that it needs, through a carrier or a channel that had become slow

- **Found by** a model that was fixing the order, from the code.
- **It showed** in tests only. A carrier's copy of an unban passed the ban once the edit between them was abandoned. A live post passed the backlog of a channel that was made slow while its author was away.
- **Cause.** A carrier's copy rests on its chain, in which an abandoned or unchained link is decided early. And slow mode was known only from a view that might be stale.
- **Fix.** A carrier is not given an edit that only a link keeps behind one that it needs, nor a text behind a pending ban. While a view is stale, a post is held for earlier posts to its channel that are not in its chain.
- **Tests:** client `order::a_carrier_gets_no_edit_that_an_abandoned_link_...`, `a_carrier_gets_no_text_until_...` and `a_live_post_does_not_pass_the_backlog_...`.
- **Cost.** Those edits take another round through a carrier. After an absence, a live post to a channel with a backlog waits for the view to be fresh, or for that backlog.
- **Not chosen.** To hold every edit that rests on a link. A carrier who is met once would then take only two of a moderator's bans.
