# A change that came just after the web app's questions counted as seen

- **Found by** a model that read the code, after [an earlier fix](door-still-opens.md).
- **How it showed.** A moderator turned approval off in a public group, which needs no question. The owner made the group private before the write arrived. Both were saved, and anyone could then join and read. "Send again" did the same.
- **Cause.** The page asks for its questions in one call, and writes in the next. The write took what the server held by then for what the member saw, and a resend said yes to any question.
- **Fix.** The answer to the first call says what it was based on, and the write repeats that, so the group rejects it as a conflict. A resend lists the questions that were agreed to, and is refused if there is another.
- **Test.** `conflicts.test.js`: "a change that comes between the questions…", for both ways.
- **Cost.** Three optional fields of the local API.
- **What is left.** If someone changes a part a second time within that moment, a resend replaces it on the strength of the same question.
