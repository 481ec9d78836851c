# A session that ended elsewhere left its token, worker and notifications

- **Found by:** a model using the web app in Chromium.
- **How it showed:** After "Sign out everywhere", opening the app showed the sign-in page, and a notification that named the group stayed.
- **Cause:** Only a page that was open at the time cleaned up.
- **Fix:** Whichever request finds the stored token refused forgets everything, and a signed-out page finishes a cleaning that was cut short.
- **Test:** `web/tests/accounts.test.js`.
