# A client sent its posts to the thief of a revoked relay

- **Found by:** a model reading the project's own records.
- **How it showed:** A client that heard only the thief took his greeting, and sent him its posts. A server that named no proxy vouched for any, so until a relay was revoked a certificate alone was enough. A new client also took anyone who posed as an early release.
- **Cause:** A relay's grant never ends, and nothing in a greeting was fresh. We had listed this as beyond any system, but a client can wait.
- **Fix:** Over TLS, a client sends a relay or a proxy only `#endorse`, with a nonce. A node signs that with the greeting's challenge, if the challenge is recent and names no revoked relay, and the node holds the lease of the main side.
  A relay treats its own upstreams alike. No server vouches for an unnamed proxy, and an earlier release is excused only by `--older-host`.
- **Test:** `a_client_that_hears_only_the_thief_of_a_revoked_relays_credentials_sends_it_nothing`, `a_server_that_names_no_proxy_vouches_for_none` and `a_relay_is_endorsed_only_while_it_reaches_a_majority`.
- **Cost:** Each such connection takes one more round trip, as far as a node, and one signature there. None can be made while the host has no majority, so stale reads then need an open connection or a node's own TLS.
  Every proxy must be named, and a member who upgrades before their host may need `--older-host`.
- **Not chosen:** Grants that expire would save the trip, but would depend on the client's clock.
