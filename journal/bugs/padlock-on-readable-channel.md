# A read-only channel looked private

- **Found by:** a model using the web app in Chromium.
- **How it showed:** A read-only channel named `mods-only` had a padlock, and any member could read it.
- **Cause:** Read-only and closed channels shared the icon of a private group.
- **Fix:** They have a megaphone and a box, and the dialogs say that everyone can read every channel.
- **Test:** `web/tests/truth.test.js`.
