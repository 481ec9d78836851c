# A new kind of line ended a released client's `follow`

- **Found by:** a model testing the clients.
- **How it showed:** The `follow` of 56c5a26 exited against an upgraded personal server, as soon as a text came after its entry.
- **Cause:** The server sent the new `text` line to everyone.
- **Fix:** It is sent only to a request with `late_texts`, which the command line sets.
- **Test:** `lagging::a_text_that_its_entry_was_printed_without_follows_when_it_comes`.
- **Cost:** A client that does not ask gets no late text, as before.
