# In the web app, a post passed the change to private that was pressed before it

- **Found by** a model testing the web app's fixes in a browser.
- **How it showed:** the host was silent. A moderator saved "private", and posted a second later. The post entered the outbox first, the change met a conflict, and a stranger read the post.
- **Cause:** a press took its place in the order only after the server had been asked what to confirm, which waits up to 3 s for the host. Shutting the door took no place at all.
- **Fix:** a press that shuts anyone out takes its place at once, and waits only for what was before it then. Later posts go only if the server has taken it.
- **Test:** "a post stays behind the unticking of …, while that is weighed", in `pending.test.js`.
- **Cost:** such a post waits some seconds, and comes back unsent if the member declines the change.
