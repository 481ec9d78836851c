# A newcomer could join with other words than they had kept

- **Found by:** a model using the web app in Chromium.
- **How it showed:** Someone wrote down their recovery phrase, closed the tab, opened the invite again and ticked the box. The page had new words and gave no warning.
- **Cause:** Each load makes new words, and the page checked the copy only if `sessionStorage` said that it had shown others. A closed tab, another browser and a new origin all lose that.
- **Fix:** Nothing stored decides it now. Ticking the box hides the words, and the newcomer types the first and the last from their copy.
- **Test:** `web/tests/accounts.test.js`.
