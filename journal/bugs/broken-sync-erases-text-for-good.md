# A sync that broke off made a thief's erasure permanent

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The record never came back, even by `fetch-records`.
- **Cause:** The mark that a post is erased came a round trip before its retraction, and only a rejected retraction
  lifts a tombstone.
- **Fix:** New withdrawals come first.
- **Test:** `a_sync_stores_a_retraction_no_later_than_it_erases_the_text`.
- **Cost:** None.
