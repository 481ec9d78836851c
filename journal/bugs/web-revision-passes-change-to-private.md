# The web app's revisions and resent posts passed a change to private

- **Found by:** a model reading the fix for [new posts](web-post-passes-change-to-private.md).
- **How it showed:** While a change to private was being weighed, a later revision entered the outbox first, and so had no guard.
- **Cause:** Only the composer waited for a press that shuts someone out. A ban that was sent again did not count as such a press.
- **Fix:** Every text waits, and is not sent if that press fails. The server marks each "Send again" with what it sends.
- **Test:** In `pending.test.js`, "a revision and a post that is sent again stay behind a change to private".
- **Cost:** None was found.
