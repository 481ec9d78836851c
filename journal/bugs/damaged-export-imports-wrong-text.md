# A damaged export imported a wrong text as saved

- **Found by:** a model testing the clients and connectors.
- **How it showed:** One changed byte in a recovered record gave exit code 0, and `records` listed the wrong text.
- **Cause:** A recovered record has no signed edit, so its line was checked against nothing.
- **Fix:** The line carries the hash of its body. An older line is checked against its own `text`.
- **Test:** `a_recovered_record_that_was_damaged_in_its_export_is_refused`.
- **Cost:** A field in exports.
