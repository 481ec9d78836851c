# Feeds gave a revised post's old text

- **Found by:** a model testing the core against the promises.
- **How it showed:** Readers who connected 24 s after the revision still got the first version.
- **Cause:** A revision was no withdrawal, so frames that wait in a feed kept the text.
- **Fix:** A revision withdraws the versions before it.
- **Test:** `a_revision_takes_the_earlier_version_out_of_a_waiting_frame`.
- **Cost:** None.
