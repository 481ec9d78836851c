# A browser could not sign out while its server was down

- **Found by:** a model trying the web app as a new user.
- **How it showed:** The button gave an error, and the browser stayed signed in.
- **Cause:** The token was forgotten only on the server's word.
- **Fix:** The browser forgets first, and tells the server if it can.
- **Test:** `signing_out.test.js`: "a browser signs out while its server is down, in every tab".
- **Cost:** The server keeps the session's row until it runs out, though the browser no longer has its secret.
