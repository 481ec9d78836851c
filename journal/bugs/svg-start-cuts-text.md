# A text that began with a drawing was cut short

- **Found by** a model testing the clients.
- **Showed as:** A Markdown file with an inline logo arrived as the logo alone.
- **Cause:** Any text whose first element was `svg` was cleaned as a drawing, which drops what follows.
- **Fix:** Unless its type says that it is an image, it is a drawing only if nothing follows.
- **Test:** `files::tests::a_text_that_begins_with_a_drawing_stays_whole`.
- **Cost:** None.
