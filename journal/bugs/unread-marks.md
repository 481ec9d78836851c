# The web app marked posts as read that were not seen, and miscounted replies

- **Found by:** a model testing the web app.
- **How it showed:** Posts that came behind a thread on a narrow screen counted as read, and a post and its thread gave different counts.
- **Cause:** A channel counted as read whenever its tab was visible, and a post knew only its direct replies.
- **Fix:** The page says when it is wide, replies are noted one by one, and one pass finds each thread.
- **Test:** `unread.test.js`.
- **Cost:** A new table in the personal server's folder.
- **More:** [read-marks](../read-marks.md) has the options that lost, and the wrong guesses.
