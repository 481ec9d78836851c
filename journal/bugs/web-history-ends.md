# The web app could not scroll back through long or popular posts

- **Found by:** a model testing reads, after a window of posts had been bounded by what a view can hold.
- **How it showed:** In a channel of popular posts, after two hiding bans, scrolling ended at "Earlier posts are not on your server" on a healthy host. Posts of over 27
  KB did the same.
- **Cause:** The page asked for 150 posts, was given the newest that fit, and took the rest for unreachable.
- **Fix:** The page asks the view how many it has room for, and narrows its window and its steps to that. A very short window moves only by its buttons.
- **Test:** `whole_reads::a_page_leads_both_ways_through_posts_that_a_view_cannot_hold_at_once`.
- **Cost:** None.
