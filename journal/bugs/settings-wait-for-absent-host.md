# A change to the settings showed nothing while the host was away, and a reload lost it

- **Found by:** a model using the web app in Chromium.
- **How it showed:** Nothing showed for 6.5 s, and the toast then quoted an error of the system.
- **Cause:** The question about who could read waited 3 s for the host before the write began, and a field that was being sent no longer held the page.
- **Fix:** The question is weighed against the view that is held, since the edit says what its author saw. Any press that the server has yet to take shows so, and makes the browser ask before leaving.
- **Test:** `web/tests/hostless.test.js`.
