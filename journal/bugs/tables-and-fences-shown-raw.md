# Tables and blocks of code were shown as raw signs

- **Found by** models that tested the web app.
- **How it showed.** A table was plain text if a cell had an escaped bar or a spoiler, or if text followed directly. A block of code that opened in mid-line left an empty box.
- **Cause.** Every bar counted as a cell's end, and every row needed as many cells as the first. Markdown wants a blank line after a table, and a line of its own for a fence.
- **Fix.** Those bars are masked from the parser, a row may be short, and the missing line breaks are put in.
- **Found since,** by a model that tried to break this. Empty cells in a last row were taken for a cut spoiler, and a sentence about fences opened one. Only a cut text now has such a spoiler, and no fence is opened that would leave a block open.
- **Test.** `spelling.test.js`, and `markdown::tests::only_a_fence_that_has_no_other_meaning_opens_in_the_middle_of_a_line`.
- **Cost.** A text with a bar is parsed twice. In `a||b||c` the bars make a spoiler, and not empty cells.
