# A text that went missing during a read was called unavailable

- **Found by:** a model that checked a record of clients' requests.
- **How it showed:** A fresh `getPosts` called an uncached post unavailable, though its owner was connected and was never asked.
- **Cause:** A reply is built, what it lacks is sought once, and it is built again. The text's six seconds in memory ended during the search for another post, so only the second build lacked it.
- **Fix:** A reply that lacks anything which was not sought for it is `stale`. That also covers an eviction or a revision between the two builds.
- **Test:** the kept story `uncached-text-expires-during-read`.
- **Cost:** That reader asks again.
