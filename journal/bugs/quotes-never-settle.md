# A page that quoted popular posts never settled

- **Found by:** a model trying everyday use.
- **How it showed:** Quotes and names came and went for as long as the page was open.
- **Cause:** Each quote asked for the pages that count its reactions, and those pushed out the timeline's.
- **Fix:** A quote asks only for its post and its text.
- **Test:** `among_popular_posts_a_page_keeps_its_quotes_and_paging_back_skips_nothing`.
- **Cost:** None.
