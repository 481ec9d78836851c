# A quiet shard's first read after a restart called cached posts unavailable

- **Found by:** a model testing the clients.
- **How it showed:** A fresh read gave no text, half a minute after a rolling restart. The next read was right.
- **Cause:** A shelf's files were read only after its first use.
- **Fix:** Every shelf is opened at the start. A reply that lacks a body while files are still unread is marked stale.
- **Test:** `a_revision_that_is_replayed_keeps_its_text_and_a_first_fresh_read_finds_it`.
- **Cost:** Such replies are stale while a large cache loads.
