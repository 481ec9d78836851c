# A failed shutting of the door held back no post

- **Found by:** a model that tried to break [an earlier fix](door-still-opens.md).
- **How it showed:** `--open false` met a conflict. The posts behind it were saved, and anyone could then join and read
  them.
- **Cause:** The host took any profile that is not public as meant only for strangers, so its failure counted only in a
  public group. Turning approval on was no guard at all.
- **Fix:** Under version 6 of the rules, both failures reject the texts behind them while anyone can join. `resend` asks
  before it sends such a text.
- **Test:** `no_text_passes_a_failed_shutting_of_the_door`, which was an expected failure.
- **Cost:** A carrier is given no post behind a pending turning on of approval. At an older host, the client gives up a
  post behind one that failed.
