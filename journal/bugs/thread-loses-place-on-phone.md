# On a phone, closing a thread moved the channel

- **Found by** a model trying the web app as a new user.
- **How it showed:** after scrolling back, opening a thread and closing it, the channel had jumped by 24 to 56 posts.
- **Cause:** the channel was `display: none` behind the thread, so every post was measured at 0, and the first became the anchor. Closing by Back had a second cause: it dropped the timeline's window.
- **Fix:** the channel keeps its layout, unseen, under the thread. Back carries the window over by the same rule as a link.
- **Test:** "a phone keeps its place behind a thread", once for each way, in `places.test.js`.
- **Cost:** the browser lays out a channel that is covered.
