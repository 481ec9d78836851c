# A recovered text that a thief had erased never came back

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The post stood on the host, and its owner had no record.
- **Cause:** The hash to fetch was taken from the stored edits.
- **Fix:** What cannot be fetched that way is fetched as a recovery does.
- **Test:** `a_server_that_revokes_a_device_stops_delivering_its_retractions_and_gets_a_recovered_text_back`.
- **Cost:** None.
