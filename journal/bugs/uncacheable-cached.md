# A record that says `uncacheable` was cached

- **Found by:** a model reading the nodes' code.
- **How it showed:** It was written to the nodes' disks if it was sent without the flag `uncached`.
- **Cause:** Nodes and carriers went by the flag alone.
- **Fix:** The record is searched wherever a body comes in, and its parts inherit the answer.
- **Test:** `a_record_that_forbids_caching_is_not_cached_nor_its_parts_though_no_flag_says_so`.
- **Cost:** A search of each body. Not measured.
- **More:** [door](../door.md) has the options that lost, and the wrong guesses.
