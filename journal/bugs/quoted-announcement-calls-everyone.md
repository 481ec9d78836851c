# A quotation or a name called everyone

- **Found by** models that tested the web app.
- **How it showed.** An owner who quoted somebody's `@everyone` notified everyone. So did a moderator who took the offer of a member called "Everyone's Uncle".
- **Cause.** Quoted words counted as the author's own, and an offer wrote the name as it was.
- **Fix.** Everyone and roles are not called from a block quote or from between quotation marks. A tester then showed that a link, code or a line break ended such a quotation early, and that single marks made none. Both are fixed. A name that would call them is offered as its member's tag, also if the offer comes from a post on the page.
- **Test.** `spelling.test.js`: "quoting an announcement makes none" and "completing a name that would call a crowd…".
- **Cost.** A line directly under a block quote is shown as part of it, and announces nothing. So does a mention between a word such as 'tis and a plural possessive in one paragraph.
