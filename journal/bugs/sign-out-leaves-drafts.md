# The sign-in page showed the last member's draft

- **Found by:** a model trying the web app as a new user.
- **How it showed:** After a sign-out, the tray held a private group's name, the draft and its file.
- **Cause:** Drafts moved to the tray whenever their box went, whatever the reason.
- **Fix:** Both questions warn of it, and the end of a session discards all unsent writing and closes every dialog.
- **Test:** `signing_out.test.js`: "warns of a draft, and leaves nothing of it".
- **Cost:** A draft is also discarded when the session is ended from another device, or runs out.
