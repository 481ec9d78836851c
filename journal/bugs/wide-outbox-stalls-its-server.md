# Posts that were queued by many writers at once stalled their server

- **Found by:** a model testing the limits of 0.3.0, with [this story](../faults-in-0.3.0/stories/wide-outbox-stalls-its-server.py).
- **How it showed:** With 160,000 posts from sixteen writers, the server saved one in twenty seconds, and could not store a retraction.
- **Cause:** Posts that are drafted together follow the same edit, so few cover each other. A plan walked all of those for every edit, only to skip them. And while the view was stale each post was held for the one before, so every verdict called for a new plan.
- **Fix:** Only an edit that follows all light edits looks at them. In a stale view a post is sent at once, with the one before as a [condition](../long-outboxes.md). Only a live post is still held for backlog.
- **Test:** `posts_that_were_written_at_once_share_round_trips_though_the_view_is_stale`, which failed before. Only the story shows the square, since no test may assert on time.
- **Cost:** 30 bytes for each such post in a stale view.
- **What is left:** A plan is still made whole, in a time that follows the outbox. A verdict calls for one in a slow channel, and when it is on the retraction of a post that is still queued.
