# A reload during a sign-up left a phrase that opened nothing

- **Found by:** a model trying the web app as a new user.
- **How it showed:** The same screen showed other words. A reload during Join gave a refusal, or a second account.
- **Cause:** Each load of the page drew a new seed.
- **Fix:** The tab keeps its seed until the account is made, and finishes a sign-up that was under way.
- **Test:** `joining.test.js`: "a reload keeps the recovery phrase, and finishes a sign-up that was under way".
- **Cost:** Until then the seed is in the tab's session storage. Another tab still draws its own words.
