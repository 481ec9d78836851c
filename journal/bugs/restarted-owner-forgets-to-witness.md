# An owner that restarted forgot what it had to witness

- **Found by:** a model testing the clients and connectors.
- **How it showed:** After a restore a retracted text showed again, though the owner had seen the retraction.
- **Cause:** The entries whose runs were still to be fetched were only in memory, while the view had passed them on
  disk.
- **Fix:** They are written with the view.
- **Test:** `an_owner_witnesses_a_retraction_that_left_with_an_abandonment_and_came_before_a_restart`.
- **Cost:** A table on the personal server.
