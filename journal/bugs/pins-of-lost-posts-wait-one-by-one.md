# Pins of lost posts became `lost` one at a time

- **Found by:** a model testing disasters.
- **How it showed:** Four pins of lost posts took 45 seconds each, and the pin of a surviving post waited behind them all.
- **Cause:** Pins to one list keep their order, so each was sent only when the one before was listed as lost. Its own 45 seconds began then.
- **Fix:** Once a member has waited in vain in a group, the wait of their next edit counts from when it was written. What it lacks was missing all that time, since a log only grows.
- **Test:** `edits_that_the_client_holds_behind_each_other_are_lost_together`. The story failed before, and now ends after 47 s.
- **Cost:** Each further pin still takes a round trip and half a second.
