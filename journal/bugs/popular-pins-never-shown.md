# Pins were left out to make room for other pins' counts

- **Found by:** a model testing reads.
- **How it showed:** In a group of 20,600 with 21 hiding bans, `pins --list` gave 72 of 100 popular posts for ever, marked stale.
- **Cause:** An exact count needs one page for each 1,024 members among whom one is hidden. A post whose pages did not fit was dropped whole, and pins have no paging.
  This was a regression of `fresh-reads-not-whole.md`.
- **Fix:** Every pin is taken first, and then as many counts as fit. **Not mended:** the other counts are left out, and the answer stays stale.
- **Test:** `whole_reads::no_pin_is_left_out_for_the_counts_of_another`. The story of the same name shows what is left.
- **Cost:** None.
- **What failed:** Keeping counts from one look to the next, as bodies are kept, is exact only while the group does not move, so it was not built.
