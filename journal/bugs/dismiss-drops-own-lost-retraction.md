# `device retractions --dismiss` dropped the member's own lost retraction

- **Found by:** a model testing the clients and connectors.
- **How it showed:** Her post returned without it.
- **Cause:** It dismissed every withdrawal that had failed.
- **Fix:** It dismisses only a revoked device's.
- **Test:** `dismissing_a_revoked_devices_retractions_leaves_ones_own_lost_one`.
- **Cost:** None.
