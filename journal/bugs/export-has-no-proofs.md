# An export had no proofs

- **Found by:** a model reading the documents, where it stood as a limit.
- **How it showed:** A member moved by export, and the host was restored. A saved post was then rejected, since its
  channel had been closed.
- **Cause:** The export left out the host's proofs, so its lost edits counted as new.
- **Fix:** Each edit's line has its proofs, unless an earlier line has them. The import checks them as a sync does.
- **Test:** `an_export_has_the_proofs_by_which_a_post_returns_to_a_channel_that_has_closed`, which failed before.
- **Cost:** Exports are larger, by one signed proof for each run of edits.
