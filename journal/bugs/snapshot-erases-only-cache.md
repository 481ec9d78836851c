# Open: a snapshot erases the only cache of texts

- **Found by:** a model testing the fix of moves.
- **How it showed:** A one-node host grew to three, and the first node was down while writes passed `lagging_log_mib`. It came back, took a snapshot, and 0 to 168 of
  2,000 texts were left. A lender that was placed again did the same.
- **Cause:** Only a replica that the catalog lists as a lender is spared a snapshot, and a snapshot discards the cache whether or not another replica has it.
- **Fix:** None yet. One rule to try: a snapshot keeps the bodies, and checks each against the new state before it is served.
- **Test:** `voter-snapshot-erases-cache` and `recruited-lender-erases-cache`, among the known issues.
