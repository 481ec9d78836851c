# A search of the members looked at only the first 1,024

- **Found by:** a model using the web app in Chromium.
- **How it showed:** It said "0 matches among members 1 to 1024" for someone who had joined late.
- **Cause:** The page searched one slice at a time.
- **Fix:** One directory of all the group's members serves the search, completing a mention, and `find-members`.
- **Test:** `web/tests/announcing.test.js`.
