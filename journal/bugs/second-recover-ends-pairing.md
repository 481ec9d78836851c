# A second `account recover` ended a pairing

- **Found by:** a model testing the clients and connectors.
- **How it showed:** The two devices never synced again.
- **Cause:** The member was given a new device key, and the other device went on dialling the old one.
- **Fix:** A member who lives on the server keeps their key, unless it is revoked.
- **Test:** `recovering_where_the_member_lives_already_keeps_the_device_that_is_paired`.
- **Cost:** To change a sound key, one revokes it first.
