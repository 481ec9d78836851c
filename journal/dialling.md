# One way to dial

## The problem

Five places opened connections, each with its own lookup, socket and fixed timeout. Stories showed the same fault in three forms. A name server that took 5 s split a cluster for good, since a dial had 3 s and
threw the answer away. A [node at 1.2 s](bugs/distant-node-never-links.md) never linked. And a name with an IPv6 address was refused on a machine with only IPv4.

## What was built

`client/net/names.rs` and `dial.rs` hold the lookup, the connection, the race between addresses and the timeout. Nodes, relays, joins, clients, peers and notifications use them.

| Part | What it gains by itself |
|---|---|
| A lookup outlasts its dial, and its answer is remembered. | Only the first dial waits for a slow name server, and later ones for 250 ms at most. A failed lookup leaves the last answer. |
| `Patience` doubles a timeout each time that it expires, up to eight times the first. | A handshake of up to 24 s links two nodes, and one of up to 16 s a relay. |
| A new TCP try begins every 2 s beside the first. | Linux repeats a try after 1, 3, 7 and 15 s. Without this, a patient dial could notice a healed network 8 s or more late. |

These figures follow from the constants, and were not timed.

## Options that lost

- **Longer fixed timeouts.** A dead upstream would always hold its first askers for that long, and some line is always slower.
- **Racing whole handshakes to one address.** A listener replaces a link with the newer one, so the loser could close the winner.
- **Doubling with no end.** A handshake that stalls halfway holds up the next dial for the whole timeout.
- **A listener that doubles too.** It cannot tell a far node from a stranger who says nothing. It waits a fixed 10 s, which covers two round trips of 5 s.

## What keeps a fixed timeout

A personal server gives a peer 3 s for TCP alone, which is one round trip, since most peers that do not answer are switched off. It gives a push service 10 s. The operator's commands and the local API's client use `ureq`'s own dialling, once for each command.

## A node's new address

`init` and `join` copy every address into `[peers]`, where an entry may also be a tunnel that must go on overruling the catalog. Falling back to the stored address whenever the configured one fails would go around such a tunnel.
Leaving `[peers]` out would not help existing clusters, and a node with an empty disk needs it. So the catalog keeps the addresses that each node has left, and only those give way.
A knock carries the same, since the catalog may have no majority until the moved node is dialled. It is a new amendment, `Relocate`, so that replaying an older log gives the same catalog on every node.
