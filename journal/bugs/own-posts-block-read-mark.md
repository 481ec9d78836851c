# Over 20 posts of one's own, or read in a thread, kept later posts unread

- **Found by:** a model trying the web app.
- **How it showed:** Posts that were watched and answered stayed unread.
- **Cause:** The mark jumps over at most 20 posts that were not on the page, and those counted too.
- **Fix:** They do not count.
- **Test:** `many_posts_of_ones_own_leave_no_later_post_unread`.
- **Cost:** None.
