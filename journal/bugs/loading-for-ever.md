# Every page said "Loading…" after leaving a private group

- **Found by** a model that used the web app in Chromium.
- **How it showed.** The mark stayed for good on all other pages, after a leaving or a ban.
- **Cause.** The menu counts mentions in each group, which asked for pages of a view that the member no longer had.
- **Fix.** A page neither asks nor waits for a view that its member may not see.
- **Test.** `outside.test.js`: "no page waits for a private group…".
- **Cost.** None.
