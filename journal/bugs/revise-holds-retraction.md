# A revision that fetched its files held up a retraction

- **Found by:** a model testing personal servers.
- **How it showed:** On a thin line, a retraction waited until a revision from a new device had downloaded the post's files.
- **Cause:** The revision fetched them while it held the member's turn to write.
- **Fix:** It fetches before it takes the turn.
- **Test:** `thin_lines::a_retraction_passes_a_revision_that_is_fetching_its_files`.
- **Cost:** One more read of the database for each revision.
- **What failed:** This was a regression of the fix that made revisions keep their files.
