# Posts behind a long hidden raid counted as unread

- **Found by:** a model reading the web app's counts.
- **How it showed:** After a ban had hidden 14,000 posts, a channel with one unread post showed "99+".
- **Cause:** Each rendering counted anew, and needed all the pages at once. So it stopped after 12,800 posts, and took the rest for unread.
- **Fix:** A tab remembers the pages on which nothing counts, until a post is shown again or the bans change. The count goes on over as many renderings as it takes.
- **Test:** `nor_is_one_of_more_pages_than_are_asked_for_at_once`.
- **Cost:** A new tab fetches all the pages of an unread raid, without their texts.
