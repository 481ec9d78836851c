# A server that had imported got no host from a pairing

- **Found by** a model testing the clients.
- **Showed as:** Its retraction stayed pending, since it knew no address.
- **Cause:** A pairing brought the host only to a server with no groups, because it replaced the whole client.
- **Fix:** A client that has never had a server is given the addresses and the key in place.
- **Test:** `retracted::a_server_that_imported_before_it_was_paired_gets_its_host_and_sends_its_retraction`.
- **Cost:** None.
