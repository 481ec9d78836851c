# A node that ran low while it caught up kept retracted texts

- **Found by:** a model testing this round's fixes. No release had it.
- **How it showed:** A node's disk ran low while it was catching up. A minute after a retraction, the text was still in its files.
- **Cause:** A stalled replica asks the others what has been withdrawn since its own heads. It read those through the reader that waits for a majority's agreement, which refuses until the replica has caught up.
- **Fix:** It falls back on its own heads, and asks from the first entry that it has not swept. The other replica still judges. Eviction reads the pins in that way too.
- **Test:** The story `full-node-keeps-retracted-text`, on real processes. No test in CI shows it yet.
- **Cost:** None.
