# A reported post that was revised had no mark

- **Found by:** a model trying the web app.
- **How it showed:** The queue showed the new text, so the report looked false.
- **Cause:** The excerpt left the mark out.
- **Fix:** The queue says that the post was revised.
- **Test:** "a report reaches the moderators' queue, and neither the log nor other members", in `reporting.test.js`.
- **Cost:** None.
