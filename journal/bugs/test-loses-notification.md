# A test's own looking made Chromium forget a notification

- **Found by** a run of CI.
- **How it showed:** the push had reached the browser, but its list of notifications stayed empty.
- **Cause:** the test polled that list, and Chromium drops from it a notification that is still being shown. With a tight loop 5 of 15 were lost, and with no polling none of 15.
- **Fix:** the test reads the list only once the worker's call has ended.
- **Test:** "a closed app is told of a mention and a reply, with nothing of their texts", which asserts all that it did.
- **Cost:** none.
