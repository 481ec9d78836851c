# The next person at a browser got a newcomer's phrase

- **Found by:** a model testing the fixes to personal servers.
- **How it showed:** They opened the invite in the same tab, and were shown her words or signed in as her.
- **Cause:** The first fix for [a reload during a sign-up](sign-up-across-reload.md) kept the seed in session storage.
  It was never released.
- **Fix:** The seed is not stored.
- **Test:** `joining.test.js`: "after a reload nobody joins with words that they have not kept, nor is given earlier
  ones".
- **Cost:** A sign-up that a reload interrupts is finished by signing in.
