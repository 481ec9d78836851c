# Signing out while the server was down left the session in force

- **Found by:** a model using the web app in Chromium.
- **How it showed:** The old token still got a ticket once the server was back, and mentions were still pushed.
- **Cause:** The page told the server once, and then forgot the token.
- **Fix:** Each ticket has a farewell, a hash that can only end its session. The browser stores it until the server has taken it. Storing the token itself would have let the next person at that browser in.
- **Test:** `web/tests/accounts.test.js`.
