# A change to private lost to a change of the About, and the group stayed public

- **Found by:** a model using the web app in Chromium.
- **How it showed:** An offline moderator made a group private while another changed only its About. The first was rejected as a conflict, and nothing said that the group was still public.
- **Cause:** A profile is replaced whole, so the host cannot tell which parts an edit meant to change.
- **Fix:** The author's server knows the version that it built on. It sends such a change again on top of the winner, by the code of `resend`, unless that would ask a question. The group is public until that copy is saved, so posts that relied on the first stay rejected. Having the host merge would close that gap, but needs a new form of the edit and of its return after a loss.
- **Test:** `web/tests/conflicts.test.js`.

## Why the gap is left

Nobody is told that the group is private before it is, and the posts that relied on that are rejected. To every reader it looks as if the change had reached the host a little later, as any offline edit may. So we hold it to be a wait, and no leak.
It lasts for a round trip if the author's server delivered the change, and until that server is back if a carrier did.

| Way to end it | What stands in the way |
|---|---|
| The host merges the two profiles. | A returning edit brings its whole profile. After a loss, the merged change would undo the other moderator's. |
| A new action that sets only `public` and `open` | It would replace the other change in the ranking, whose name and About would then be void if they returned second. The ranking would need each part of a profile as a thing of its own. |
