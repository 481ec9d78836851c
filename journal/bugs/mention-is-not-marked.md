# A new page missed a mention more than 50 posts back

- **Found by:** a model trying everyday use.
- **How it showed:** The channel showed 71 unread posts and no mention.
- **Cause:** Earlier texts were fetched only for a group that had been set aside.
- **Fix:** That case is gone: a page fetches what it lacks of the newest 2,000 unread posts in every group.
- **Test:** `a_new_page_finds_a_mention_whose_text_the_view_does_not_hold`.
- **Cost:** A new device fetches up to 2,000 unread texts for each channel.
