# One person could get two accounts from an invite

- **Found by:** a model using the web app in Chromium.
- **How it showed:** After a lost reply and a closed tab, or with the invite open in two tabs, Join made a second account and signed the first out.
- **Cause:** The note that a sign-up was sent lived in one tab, and the page looked for a session only when it loaded.
- **Fix:** The note is in `localStorage`. Tabs sign up under one lock, and look for a session or a note inside it. The server says if someone of the same name has used the invite, which covers other browsers. Signing in by phrase or passkey also asks before it puts out another member.
- **Test:** `web/tests/accounts.test.js`.
