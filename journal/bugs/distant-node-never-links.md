# A distant node never linked

- **Found by** a model, as a lead, and shown by a model working on the nodes.
- **How it showed.** On real processes with every packet delayed, a node with a round trip of 1.2 s had no link after 40 s. At 0.6 s it linked in 1.9 s. A relay at 1.2 s saved nothing in 60 s.
- **Cause.** Fixed waits cover several round trips, and each try begins anew: 3 s for a link, 2 s for an upstream, 5 s for a join, and 1 s for the list of nodes.
- **Fix.** Each of those timeouts now doubles when it expires, and the listener and a join wait longer: see [dialling](../dialling.md).
- **Test.** `a_node_links_though_every_handshake_takes_longer_than_its_first_timeout`.
