# An imported revocation stayed pending for ever

- **Found by:** a model testing the clients and connectors.
- **How it showed:** `flush` on a new server exited with 4, and said that a device could still act which the host kept
  out.
- **Cause:** The fix that made a revocation pending until it is enforced waited to see that in the log, and a new view
  begins after the entry.
- **Fix:** Listing the devices asks the host about each pending one.
- **Test:** `a_revocation_is_done_though_a_group_that_was_only_read_rejects_it_and_so_it_is_after_a_move`.
- **Cost:** One call for each group while a revocation is pending.
