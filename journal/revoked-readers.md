# What a revoked device or relay could still learn

Nothing here was a matter of speed, so the options were compared by reasoning, and only the chosen ones were built.

## `#want`

A pass shows that a member granted a key, and not that the key is still good: each group records revocations for itself. A node asked the four
newest connections with a member's pass for bodies. So a revoked device was told a private group's id and its posts' addresses, and four of its
connections pushed out the real holder.

The device may be connected to a node with no replica of the group.

| Option | Cost |
|---|---|
| Keep one list of revoked keys for the whole host | Every revocation would be a global write. |
| Send the owner's revoked keys with each search | Revocations are stored by hash and cannot be listed, and every node would get them. |
| **The node with the holders asks the searching node which keys are good** | One more round trip between nodes, and only when an owner is connected. |

## Passes

A relay sees passes, and a pass was good everywhere for ten minutes. It was worse than we had written down. A relay has the secret under
challenges, so it could have clients sign one that is dated next year. It could also hand out the challenge of a connection that it keeps open
to a node, where a pass never expires.

| Option | Why it was not chosen, or was |
|---|---|
| Name the issuing relay in each challenge | A stolen relay hands out a node's challenge instead. |
| Bind a pass to its connection | That breaks 0.1.0 clients and bearer tokens over HTTP, and a relay would have to be trusted with the binding. |
| Change the secret at each revocation | The other relays would need new credentials. |
| **Put a stamp in each challenge, which changes at each revocation** | Only nodes can work out the next one. Relays copy it from the greetings that they already fetch, and clients never look inside a challenge. |

The price is that every connection with a pass is made again after a revocation, which is rare. Personal servers and a relay of 0.1.0 went on
reading and writing a private group across one. A client that still connects to the thief afterwards now [checks who answers](who-answers.md).

## The head

We went through every call and message that needs no right to read. `getVerdicts` with a run gave the head to anyone. A reader who stalled
across its own ban had its probes answered, since those answers go before the frame that ends the follow. Both are closed, though a probe
that races the ban can still see as far past it as the feed lags. A stranger's rejections name no entry. A former member's saved withdrawals
have numbers, which the first promise requires.
