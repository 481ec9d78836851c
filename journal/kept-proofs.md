# Keeping a proof of a loss until the host has had it

A host that was put back from images may write past the entries that it lost. Only a proof from before the loss then shows it. A client showed that once, and [dropped it](checking-what-reaches-a-node.md#what-is-left) for the next frame's header. A relay that died or lied in between lost it for good.

## Options

None was measured under load.

| Option | Why it lost or won |
|---|---|
| The node signs a receipt for each proof. | It is the only one that is exact. But a node's work would again follow connections, and relays, which show each claim once for many clients, would have to keep and route receipts. |
| The client finds the fork itself, by the next checkpoint's root. | Only a reader of every entry can. A view that jumps, takes some channels or is set aside cannot. |
| The client keeps the proof, and shows it again. | It needs no change of the protocol or of any server, so we chose it. |

## The first rule

Whenever a connection begins or ends, the view's proof joins a list that is saved with the view. So does an attestation that reaches further.
A proof that the view has passed is shown again once the connection has confirmed the group for 10 seconds. By then a relay is no longer cold, and a storm's first seconds are over.
It counts as delivered when the host confirms the group 20 seconds later still, which a halted host does not. One node is enough, or two relays with different keys.

So a proof costs at most two more messages on lasting connections behind relays, and none at a node. A quiet group costs nothing.

That still lost a proof to two relays that both lied, to a node that died before it had judged, to four connections to one lying relay, and to a relay that had no room to take it over.

## The receipt

So the first option was built after all, and its cost was kept down by asking late.

| Option | Why it lost or won |
|---|---|
| A receipt for each claim, which a relay keeps for all its clients | A relay can keep one from before the loss, and show it afterwards. We had not seen that at first. |
| A receipt that has the client's nonce, for each proof on each connection | It is exact. But a zone's clients would ask for tens of thousands at once, in their storm. |
| **One receipt for all of a view's kept proofs and its newest** | The newest does the nonce's work: a client that has read on after a loss asks a question that nobody asked before it. |

A kept proof is shown for nothing to two relays, or to one node, as before. On the next connection that lasts ten seconds, or once three are kept, the client asks with `#judge`. Only `#judged` lets a proof go, and the timer of 20 seconds has gone.

So a first storm costs the nodes nothing new. Later, a node compares up to five proofs and signs once, for every second or third connection of a client to a group that had news. This was not measured under load.

## Limits

- A view keeps four, and the newest gives way. So a relay that withholds receipts for three connections with news can then lose the proof of a loss that comes later. No bounded list can end that, and a client does not leave a relay for it.
- A program that writes to a group without following it has no view to keep them in, and shows only its newest attestation.
