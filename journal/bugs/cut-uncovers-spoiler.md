# Cutting a long post uncovered its spoiler

- **Found by** a model that used the web app in Chromium.
- **How it showed.** A spoiler across a post's 4,000th byte showed, in the timeline and in a reply's quote.
- **Cause.** A list parses only the start of a post, and a spoiler was known only by its closing bars.
- **Fix.** In a text that is cut, a spoiler that is open at the end is covered. Parsing whole posts would have let any member make each rendering many times dearer.
- **Test.** `spelling.test.js`, and `markdown::tests::no_cut_uncovers_a_spoiler`, which cuts at every byte.
- **Cost.** Two bars that never close cover the rest of a cut paragraph.
- **What is left.** Bars within code or emphasis within a spoiler close it early if the cut falls within that code or emphasis.
