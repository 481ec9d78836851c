# A picture's viewer was as small as its thumbnail

- **Found by:** a model trying the web app.
- **How it showed:** A pressed picture stayed 198 pixels high.
- **Cause:** The thumbnail's rule came later in the style sheet, with the same weight.
- **Fix:** The viewer's rule is the more specific.
- **Test:** "attachments are previewed and downloaded, and go with their post", in `chat.test.js`.
- **Cost:** None.
