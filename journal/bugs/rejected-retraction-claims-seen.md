# A rejected retraction said that others still saw the post

- **Found by:** a model testing the web app.
- **How it showed:** The outbox said "Others still see the post" of a post that another retraction had taken down.
- **Cause:** The words were fixed, and claimed more than the verdict shows.
- **Fix:** It says that this retraction took nothing down.
- **Test:** `buttons.test.js`, "a retraction that is rejected is not called pending, and is in the outbox".
- **Cost:** None.
