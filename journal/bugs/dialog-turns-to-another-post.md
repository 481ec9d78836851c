# After a restore, an open menu could act on another post

- **Found by:** a model reading the web app's code; it was reproduced in the browser's tests.
- **How it showed:** A post's menu stayed open over a restore, and then offered its actions for the post that had taken its place.
- **Cause:** A dialog named its post by its index in the channel, and a restore gives indexes again.
- **Fix:** It also names the post's id, and closes if another post is at that index. An open thread is an address like a bookmark: it shows the post that is now
  there, and its draft stays with the old one.
- **Test:** `web/tests/reading.test.js`, at the end of the story of a restore.
- **Cost:** Nothing measured.
