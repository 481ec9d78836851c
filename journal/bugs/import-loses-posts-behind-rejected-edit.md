# After a restore, an import lost the saved posts that followed a rejected edit

- **Found by:** a model testing the clients and connectors.
- **How it showed:** Three saved posts stayed `lost` with everyone back.
- **Cause:** A rejected edit is not sent without its proof, and an export has none. The later posts waited for it, and
  only their own device could free them.
- **Fix:** An export carries that signature for each saved edit that follows a rejected one. A file of an earlier
  release lacks it.
- **Test:** `an_import_brings_back_the_posts_that_follow_a_rejected_one`.
- **Cost:** None.
