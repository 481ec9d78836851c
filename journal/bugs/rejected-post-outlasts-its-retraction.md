# A rejected post outlasted its retraction by another device

- **Found by:** a model testing the clients and connectors, as a lead.
- **How it showed:** A post was rejected, and retracted on a device that was not paired with the first. `records` on the
  first went on listing it.
- **Cause:** No entry tells of that retraction. A sweep asks about rejected posts by name, but only a gap in the view
  called for one.
- **Fix:** A group in which a member has such a record is swept at each start, every ten minutes, and for `records` or
  an export.
- **Test:** `a_rejected_post_that_an_unpaired_device_retracts_is_erased`, which failed before.
- **Cost:** One call for each such group at those times.
