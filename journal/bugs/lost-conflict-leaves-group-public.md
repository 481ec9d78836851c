# A change to private lost to a change of the About, and the group stayed public

- **Found by:** a model using the web app in Chromium.
- **How it showed:** An offline moderator made a group private while another changed only its About. The first was rejected as a conflict, and nothing said that the group was still public.
- **Cause:** A profile is replaced whole, so the host cannot tell which parts an edit meant to change.
- **Fix:** The author's server knows the version that it built on. It sends such a change again on top of the winner, by the code of `resend`, unless that would ask a question. The group is public until that copy is saved, so posts that relied on the first stay rejected. Having the host merge would close that gap, but needs a new form of the edit and of its return after a loss.
- **Test:** `web/tests/conflicts.test.js`.
