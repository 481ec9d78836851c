# A search lacked matches that were saved before its number

- **Found by** a model that had shown the same of threads, and read the code of search.
- **How it showed.** While others post, a fresh and complete search lacks matches whose numbers are at or below its own. A program that follows the group from there never sees them.
- **Cause.** The matches came from one look at the index, and the number from a later look at the view. A round trip to the host lies between the two.
- **Fix.** A search listens to the group from its start. The posts that are written, revised or shown again meanwhile, and may match, are taken in the look that gives the answer its number. If it has missed an entry, or a ban that hid posts has ended, the answer is stale.
- **Not chosen.** Searching again until both numbers agree would never end in a busy group.
- **Test.** `searching::a_fresh_and_complete_search_has_every_match_up_to_its_number`.
- **Cost.** Each text that arrives during a search is folded once more.
