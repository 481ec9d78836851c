# A cache that had room again did not fetch back what it had evicted

- **Found by:** a model reading the project's own records.
- **How it showed:** After a passing shortage a saved text stayed on a minority of its replicas, or on none, for good.
- **Cause:** A shelf notes its evictions so that nobody takes them for losses, and nothing ever removed those notes.
- **Fix:** When a quarter of a cache's room is free, each shelf that has evicted forgets its notes, and its log is swept again. The holes are filled from the other replicas, and else from owners who are connected.
- **Tests:** `a_cache_that_has_room_again_copies_back_what_it_evicted` and `a_text_that_every_cache_evicted_is_fetched_back_once_its_owner_is_there`.
- **Cost:** One sweep of the shard's logs after each shortage. If not all fits, the cache fills and evicts once more.
- **Left:** A text that every replica evicted is lost if its owner never returns. [A later fix](heard-evictions-never-return.md) has the owner asked after a restart too.
