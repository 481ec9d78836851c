# In the web app, a press overtook a post that was still being uploaded

- **Found by:** a model testing the web app, after its calls had begun to take turns on their socket.
- **How it showed:** "Retract all my posts" on a thin line reported success, and a post with a photo that had been sent before it was saved afterwards.
- **Cause:** Once calls shared the socket in pieces, a short call arrived before an earlier long one. Nothing in the tab kept their order.
- **Fix:** `order.js` holds a press behind the posts that were written before it, and later posts behind the press. What may pass a post in the outbox may pass here.
  `retract-all` is made at once, and again when the posts have arrived.
- **Test:** `tunnel.test.js`, "a press keeps its place behind a post that is on its way, and ahead of the next".
- **Cost:** A press that may not pass waits for the upload, and says so.
- **What failed:** This was a regression of the fix in `photos-hold-retraction.md`. The first fix let a ban or a change to private pass its own waiting opposite,
  which a model saw by reading it. Now only a withdrawal passes a press that waits.
