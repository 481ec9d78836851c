# The web app counted too few mentions, and hidden posts as unread

- **Found by** models testing answers and the clients: `reply-not-a-mention`, `hidden-raid-is-unread`, and counts that were once a third too low under load.
- **Cause.** What the view lacked counted as "no". A reply's parent was not fetched. A mention was judged again at each rendering, so it was lost once its text left the view.
  All but the newest 2,000 posts between two renderings were skipped. All before the newest 2,000 counted as unread without a look.
- **Fix.** A page remembers which version of a post is a mention. It skips no post that comes while it is open, and asks for the pages and texts that it lacks. The count of
  unread posts passes over 12,800.
- **Tests.** `mentions.rs` in the end-to-end tests.
- **Cost.** An open page fetches texts of unread posts that the view has let go of.
- **Fixed later.** Posts behind [a hidden raid](hidden-raid-counts-as-unread.md) of over 12,800 counted as unread.
