# Revising again at once started from the old text

- **Found by:** a model using the web app in Chromium.
- **How it showed:** During an outage the dialog showed the old text, which then changed by itself.
- **Cause:** The dialog closes before the server has the revision, and the next one was filled by the server alone.
- **Fix:** A field that comes back while its text is on its way takes that text over.
- **Test:** `web/tests/hostless.test.js`.
