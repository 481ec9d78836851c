# "Earlier posts" skipped dozens of posts

- **Found by:** a model trying everyday use.
- **How it showed:** In a group of 60,000 with hidden members, paging back never showed some popular posts.
- **Cause:** The step was taken from the window in sight, and the new window was then cut at its newer end, by more than
  it needed.
- **Fix:** The step is what the view has room for among the earlier posts, and a window is the longest that fits.
- **Test:** `among_popular_posts_a_page_keeps_its_quotes_and_paging_back_skips_nothing`.
- **Cost:** A page fetches the timeline of the 50 posts before it.
