# An export that was stopped left its texts in a partial file

- **Found by:** a model testing the clients and connectors.
- **How it showed:** After Ctrl-C, a file beside the export kept a text that was later retracted.
- **Cause:** Only a destructor removed the temporary file, and no signal runs that.
- **Fix:** The file has no name until it is whole. On a file system that cannot name an open file, it is copied at the
  end, and a kill during that copy can still leave a part.
- **Test:** `an_export_that_is_killed_leaves_no_file`.
- **Cost:** On such a file system the export is written twice.
