# A server delivered a thief's retractions after revoking the thief

- **Found by:** a model testing the clients and connectors.
- **How it showed:** After an outage, 13 to 16 of 16 members lost posts for good.
- **Cause:** The retractions were already being sent, and raced the revocation.
- **Fix:** They are taken out of the sending until the revocation has its verdict. Refusing them here was dropped, since
  only the host's rejection brings the erased text back.
- **Test:** `a_server_that_revokes_a_device_stops_delivering_its_retractions_and_gets_a_recovered_text_back`. The race
  is lost only on most runs without the fix.
- **Cost:** None.
