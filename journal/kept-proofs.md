# Keeping a proof of a loss until the host has had it

A host that was put back from images may write past the entries that it lost. Only a proof from before the loss then shows it. A client showed that once, and [dropped it](checking-what-reaches-a-node.md#what-is-left) for the next frame's header. A relay that died or lied in between lost it for good.

## Options

None was measured under load.

| Option | Why it lost or won |
|---|---|
| The node signs a receipt for each proof. | It is the only one that is exact. But a node's work would again follow connections, and relays, which show each claim once for many clients, would have to keep and route receipts. |
| The client finds the fork itself, by the next checkpoint's root. | Only a reader of every entry can. A view that jumps, takes some channels or is set aside cannot. |
| The client keeps the proof, and shows it again. | It needs no change of the protocol or of any server, so we chose it. |

## The rule

Whenever a connection begins or ends, the view's proof joins a list that is saved with the view. So does an attestation that reaches further.
A proof that the view has passed is shown again once the connection has confirmed the group for 10 seconds. By then a relay is no longer cold, and a storm's first seconds are over.
It counts as delivered when the host confirms the group 20 seconds later still, which a halted host does not. One node is enough, or two relays with different keys.

So a proof costs at most two more messages on lasting connections behind relays, and none at a node. A quiet group costs nothing.

## Limits

- Two relays that both lie can still lose a proof. So can a node that has not judged it after 20 seconds and then dies.
- A view keeps four. One that a relay has had gives way first, so a client that connects to one lying relay four times, with news each time, loses the oldest.
- A program that writes to a group without following it has no view to keep them in, and shows only its newest attestation.

A receipt would end the first. No bounded list can end the second.
