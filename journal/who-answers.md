# Who answers at an address

## The problem

A client trusted whatever held a certificate for the address that it dialled. In the story `revoked-relay-address`, a stand-in kept a revoked relay's certificate, ended TLS and passed
the bytes on to a node. It needed no credentials, and it read a private post that was written after the revocation. It does exactly what an operator's own proxy does, and proxies must work.

## Options

We first judged each of these alone, found that each fails, and concluded that only a second layer of encryption could help. That was the wrong guess: they work together.

| Change | Why it fails alone | What mends that |
|---|---|---|
| The server signs its TLS session | A server behind a proxy has none, and the stand-in picks which server it dials. | That server signs its proxies' URLs instead, and the stand-in's is not among them. |
| The server proves its credentials | The node behind the stand-in proves its own. | The proof covers the session. |
| The challenge names the relay that gave it out | A stolen relay hands out a node's challenge. | The client refuses a challenge that does not name the signer. So the pass itself needs no new field, and released clients go on working. |
| Clients are told which relays are revoked | The stand-in carries that message, and can withhold it. | Any other server tells too, and the client remembers. The host signs the list, or a thief could have clients shun every sound relay. |
| Clients refuse a greeting with no proof | A member who upgrades before their host is locked out. | They refuse it only once they have seen one from that host. |
| The pass signs the TLS session | Bearer tokens over HTTP have no session, and the client would still send its own posts to the stand-in. | Not built. |

## What a review changed

**Every proxy had to be named.** A host that had followed the earlier manual started without a word, and lost each member only as that member upgraded. Most hosts have never revoked a relay, so they gained nothing for that.

| Option | Outcome |
|---|---|
| Refuse to start with `behind_proxy` and no URL | Not built. It stops nodes that only relays reach, which have no proxy to name, and it misses a proxy on loopback. |
| Take any proxy whenever none is named | Not built. It leaves the leak open by default. |
| Take any proxy until the first relay is revoked (chosen) | The server signs `*` as a URL. It stops once it knows of a revocation, and so does a client. |

Its price is that an operator who ignores the changelog and the warning at each start has the outage when they first revoke a relay. That command says so. And a thief can show a greeting from before the revocation to a client
that has heard from nobody else, and get its posts but no pass that works. A thief with the relay's credentials could do that already, and naming the proxies on every server ends it.

**A client that had never seen an identity gave working passes to whoever took it out of a node's greeting.** We had listed that among the cases that no system can fix. But the challenge is under the host's secret, and it had grown,
so its length tells which release made it. The client now refuses a long challenge with no identity, and a short one gives a pass that no server takes.

**Going back to an earlier release** is in the manual, and nothing let a member follow. No automatic rule can, since a thief can make the same claim. So the member gives `--older-host` once.

## What it costs, and what is left

A greeting takes one more signature to make and two to check, and one and two more once any relay is revoked. A challenge grew from 68 to 100 bytes. We did not time this. An operator whose proxy ends TLS must
name its URL before revoking a relay. A host that goes back to an earlier release is refused over TLS by the personal servers that have met the later one, until each is started with `--older-host`.

Revoking a relay still ends every connection that has shown a pass. Released clients and callers over HTTP sign any challenge, so the name in a challenge does not tell which passes the relay has seen.

[The guarantees](../docs/guarantees.md#what-no-system-can-fix) have the case that nothing can mend. The tests are in the server's `stand_ins.rs`.
