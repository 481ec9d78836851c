# Limits on clients, and the status page

Neither choice was timed against its rivals. The numbers here follow from the limits.

## Half-received messages

A message may be 1 MiB long, and nothing bounded how many were under way. Ten thousand connections that each sent all but the last byte
would have held 10 GiB.

| Option | Why not |
|---|---|
| Stop reading when a shared budget is spent | Every holder may be waiting for the rest of its own message, so nobody finishes. |
| Refuse the newcomer | 256 senders who never finish then stop every backlog on the node. |
| A deadline for each message | The bound is then the deadline times the sender's bandwidth, and slow honest links are cut even when memory is free. |
| **Close the connection whose message began first** | Chosen. Nothing happens until memory is short, and then a message that arrives promptly always gets through. |

Bytes are counted below TLS and HTTP, so one meter covers request heads, bodies and WebSocket fragments. A message under 8 KiB is not
counted, so a live edit takes no shared lock.

## Connections from one address

A plain limit breaks three honest callers: a load balancer, a load test, and a relay, which opens one connection for each client that
writes through it. So private networks are exempt by default, and a relay lifts the limit on its address by showing its credentials. The
price is that a hostile machine on the operator's own network meets only the limit on descriptors, unless `trusted_networks` is narrowed.

## The status page

Asking every node for its history whenever the page is shown is the least code, but the plots would lose a node's share at the moment that
it dies, which is when they are looked at. So nodes send each other one sample for each second in which they had work. That is n² small
messages a second, 900 for 30 nodes, and would need a collector at several hundred.

The busiest groups are counted exactly, with one map update for each group in a committed batch. A sketch would bound the map, but it is
emptied each second and so is no larger than that second's batches.

The node renders the page, so its numbers and its escaping are in Rust. A page with no script at all would allow a stricter policy, but it
needs a cookie, which browsers share between all ports of a host, and it shows the browser's own error when the node stops answering.
