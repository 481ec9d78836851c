# Someone outside a group was offered what could not work

- **Found by:** a model using the web app in Chromium.
- **How it showed:** They saw "Ask to join" where no requests are taken, and a way to join while banned or already waiting. Asking by id left a rejected edit for good.
- **Cause:** The page went by their standing alone. The host tells an outsider nothing of a private group's rules for joining.
- **Fix:** The page also goes by what became of their last attempt. An attempt that only found out how to join is dismissed.
- **Test:** `web/tests/outside.test.js`.
