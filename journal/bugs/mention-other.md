# A member was told of somebody else's mention

- **Found by:** a model testing the web app.
- **How it showed:** Wren was told of `@Wren Potter`, and of `@wren` in code or in an address.
- **Cause:** A mention was matched against the reader's own name alone, in the raw text.
- **Fix:** Only prose is searched, and a longer name that the reader knows wins.
- **Test:** "the longer name of a member who has never posted is no mention", in the browser tests.
- **Cost:** A reader may load the names of the first 128 members. Where it knows no name, it errs by showing a mention.
- **More:** [others-text](../others-text.md) has the options that lost, and the wrong guesses.
