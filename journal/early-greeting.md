# A greeting inside the TLS handshake

## The problem

A client may send nothing until it has checked the server's greeting. TCP, TLS and the WebSocket's upgrade each took a round trip before that. So an edit by a server that
connects on demand took four round trips, and so did a newcomer's first view and every edit that had to move to another node.

## Options

| Option | Verdict |
|---|---|
| Send the first edit with the upgrade request | Not built. A revoked relay's thief would be given that edit before the client could refuse it. |
| Resumption with early data | Not built. It fails after a failover unless nodes share ticket keys, and it has the same fault. |
| **Choose the WebSocket by ALPN, and greet with the server's half of the handshake** | Chosen. It also spares both sides HTTP. A proxy that ends TLS does not choose it, and is spoken to as before. |

The greeting signs the TLS session, so that nobody can end TLS and pass the bytes on. rustls exports nothing until the handshake is over, so an early greeting signs the hash of the client's first flight.
That holds the client's key share, and the greeting is encrypted under it. Whoever copies the flight to a real server gets a signature that they cannot read.

This holds only if the first flight fixes the keys. After a request for another key share, and in TLS 1.2, a stranger could follow the copy with a share of their own. In those two cases the server greets after the
handshake, and signs what the session exports.

## What it gains

Medians over the calm seconds of a cut worst day, with a round trip of 40 ms. One run each.

| ms | Before | After |
|---|---|---|
| An edit whose server must first connect | 172 | 130 |
| A newcomer's first view | 174 | 133 |

We also stopped sending session tickets. A resumed handshake saves 5 of its 88 µs, and the cache held 256 sessions. That was not timed by itself.

## What a review found

It only read the code, and found no way for a stranger to get a greeting that a client accepts. A copy of the client's first message gets an answer that he cannot read. Any byte of his own changes the hash.
A second key share and TLS 1.2 get the late greeting.
