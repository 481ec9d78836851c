# A fresh reply called stored texts unavailable

- **Found by:** a model testing the core.
- **How it showed:** Three nodes started together. For a moment the one that had missed some texts called them `unavailable` under a fresh mark, though both others had them.
- **Cause:** A replica that was not yet confirmed answered another's search with nothing, just as one that lacked the texts did.
- **Fix:** It now says that it holds such a text, or has yet to read its files. The reader's reply is then stale. So it is if no majority of the replicas could be asked.
- **Test:** `no_fresh_reply_lacks_a_text_that_the_other_replicas_hold_as_all_start`. It is a race, and is tried several times.
- **Cost:** The reply between nodes has one more field, in version 7 of the links.
- **Left:** A replica that is too busy to look within two seconds still counted as lacking the text, [until later](silent-replica-counts-as-lacking.md).
