# `follow` said "a member" in a large group

- **Found by:** a model trying everyday use.
- **How it showed:** Roles, timeouts and hand-overs past member 2,048 named nobody, on a fresh stream.
- **Cause:** The entry has only a number, and the page with the DID was not fetched.
- **Fix:** The stream fetches those pages before it tells the entries.
- **Test:** `a_fresh_line_names_a_member_whose_page_the_view_did_not_hold`.
- **Cost:** Such a line waits for one page.
