# Open pages pushed out each other's reactions

- **Found by:** a model trying everyday use.
- **How it showed:** In a group of 60,000 with hidden members, ten pages on one server lost and regained their reactions several times a second. The comparison with a replay then showed the same in `follow`, which left out the post that a reaction was to.
- **Cause:** Each reader kept within a share of the view, but nothing bounded the number of readers. A page that was fetched for one went to make room for the next.
- **Fix:** A page that was asked for in the last 15 seconds stays, whatever the count, up to 32 MiB. Past that, or past the view's 8 MiB of texts, readers still take turns. So a page now says "Loading…" whenever it waits for anything,
  and `follow` marks itself stale before an entry whose post or member it cannot name.
- **Test:** `readers_who_need_more_pages_than_a_view_keeps_have_them_until_they_stop_asking`, and `a_view_of_very_few_pages_says_what_a_replay_says`, which holds the web app, `read` and `follow` against a replay of the log with a view of 64 pages.
- **Cost:** A view that is in use can be larger. The bound on all views' memory is the same.
