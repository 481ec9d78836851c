# Text typed for a private group was posted in a public one

- **Found by:** a model testing the web app.
- **How it showed:** A page that came late took the cursor in mid-sentence.
- **Cause:** A click only asks the server for a page, and the old box stayed in use meanwhile.
- **Fix:** Asking takes the cursor out, and going back into a field calls the move off.
- **Test:** `outage.test.js`.
- **Cost:** Keys that are pressed between the request and the page go nowhere.
- **More:** [late-pages](../late-pages.md) has the options that lost, and the wrong guesses.
