# A namesake's posts passed for the owner's

- **Found by:** a model using the web app in Chromium.
- **How it showed:** Only a colour and six letters differed, and a quote showed neither.
- **Cause:** Posts did not show who holds an office.
- **Fix:** The owner and moderators have a badge that follows from their row, and from no name that anyone can choose.
- **Test:** `web/tests/truth.test.js`.
