# Retracting everything offline did not say that the retractions were pending

- **Found by:** a model using the web app in Chromium.
- **How it showed:** The page said only that some groups were not searched.
- **Cause:** That warning took the place of the verdicts.
- **Fix:** The toast says both.
- **Test:** `web/tests/hostless.test.js`.
