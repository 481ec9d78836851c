# A used sign-in link gave no message

- **Found by:** a model trying the web app as a new user.
- **How it showed:** The page opened as whoever was signed in, or as nobody, with no word.
- **Cause:** The refusal was dropped.
- **Fix:** A banner shows it.
- **Test:** `signing_out.test.js`: "a link that is used says so".
- **Cost:** None.
