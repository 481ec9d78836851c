# A reload during a sign-up left a phrase that opened nothing

- **Found by:** a model trying the web app as a new user.
- **How it showed:** The same screen showed other words. A reload during Join gave a refusal, or a second account.
- **Cause:** Each load of the page drew a new seed, and did not say so.
- **Fix:** The tab remembers how far it had come. After a reload it asks for the first of the new words, or leads to
  signing in if Join had been pressed. Keeping the seed was [tried first](sign-out-leaves-phrase.md).
- **Test:** `joining.test.js`: "after a reload nobody joins with words that they have not kept, nor is given earlier
  ones".
- **Cost:** One word to type after a reload.
