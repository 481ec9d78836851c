# Sign-ups stopped when the member who opened them left

- **Found by:** a model using the web app in Chromium.
- **How it showed:** Every invite was refused, while `sign-up list` said that places were left.
- **Cause:** Invites were checked in the view of the one member who had run `sign-up open`.
- **Fix:** They are checked as any member of the server who can read the group. If there is none, the list says `suspended`.
- **Test:** `web/tests/accounts.test.js`.
