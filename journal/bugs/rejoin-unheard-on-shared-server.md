# A shared server never heard that its member had joined again

- **Found by:** a model testing the clients and connectors.
- **How it showed:** It went on listing her as `left`, after a sync with the device that joined.
- **Cause:** A shared server takes no peer's word on a standing, and asked the host only if it knew none.
- **Fix:** It also asks when the other device knows a later one.
- **Test:** `a_shared_server_hears_that_its_member_has_joined_again_elsewhere`.
- **Cost:** None.
