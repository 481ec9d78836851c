# A moderator was offered a change that the rules reject

- **Found by:** a model using the web app in Chromium.
- **How it showed:** Change was offered for a lower role with a permission that the moderator lacked. The dialog also said that only lower ranks can be moderated, though any post can be hidden.
- **Cause:** The offer checked the role's rank alone, and the words were wider than the rule.
- **Fix:** Changing and giving a role are offered by the same test. The words name the acts that ranks limit.
- **Test:** `web/tests/offers.test.js`.
