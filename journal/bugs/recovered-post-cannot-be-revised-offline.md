# A recovered post could not be revised offline

- **Found by:** a model testing the clients and connectors.
- **How it showed:** `revise` failed for a post that `records` listed whole.
- **Cause:** A revision looked only at stored edits for what to keep and what to replace.
- **Fix:** It looks at the recovered record too.
- **Test:** `a_recovered_post_is_revised_offline_and_keeps_its_file`.
- **Cost:** None.
