# Read marks followed what was loaded, and not what was seen

- **Found by:** a model using the web app in Chromium.
- **How it showed:** After reading 60 of 90 posts, 89 were unread. And 24 unread posts that all fitted on the screen were never read.
- **Cause:** The server guessed from the window of 150 posts that it had sent, kept that guess only during one stay, and stored a mark only at the channel's end.
- **Fix:** The browser says how far it has shown posts without a gap from the first unread one, and the mark moves there. Storing the old guess would have marked all 90 as read.
- **Test:** `web/tests/unread.test.js`.
