# Finding a body's holders in a large cluster

## The problem

A node that lacked a body asked every other, since the owner may be connected to any. One `whole-network` made about 500 such searches a second. So ten networks on 30 nodes would put 4,800 questions a second to each node, and 100 nodes would take 16,000 each.
Of all that reaches every node, this was by far the most frequent.

## Options

| Design | Finding |
|---|---|
| Batch the questions for each peer | Not built. It bounds the packets, but each node still looks up every body that the whole host misses. |
| Ask the replicas first, and all others only then | Not built. A fifth of the searches find nothing, and those are the ones that readers repeat. |
| Give every node a filter of every other's members | Not built. Its size and its changes grow with the host. |
| Connect each member to a node that follows from their name | Not built. One connection holds many members, and relays choose by load. |
| **A registrar for each member, which lists the nodes that have offers** | Chosen. |

We had [put this off](neighbours.md) because a registrar's "nowhere" must be trusted, which seemed to need repair after every lost message. It needs none if it fails open. A link loses nothing while it stays open, so a list counts only
if all of it came on the present link, under the present revision of the catalog. Any other node is named as a place to look, and is asked for its list. That one rule covers starts, restarts, broken links and changes of the nodes.
Nothing is sent until an offer changes or a search comes, so an idle cluster pays nothing.

A search asks two registrars, one for the owner and one for those who keep that body for its owner. It then asks the two other replicas and the nodes that were named. That is five questions at any size, where it was 11 at 12 nodes and 99 at 100.
A search for many owners asks every node as before, once it would need over half of them as registrars. Clusters of up to eleven nodes do not change.

## What it costs

- A search takes one more round trip between nodes.
- An offer reaches its registrar at once if the node has been quiet, and otherwise within 0.2 s. A search in that moment misses it, and the reader asks again.
- Each change of offers costs up to one message for each registrar in 0.2 s. That is at most 145 a second among 30 nodes, and was not measured in a storm.
- While a zone is away, over half of the searches have a registrar there, and ask every node.
- A silently broken link between two far nodes takes up to ten seconds to show. A holder who connects to the one, and is registered at the other, is missed until then.

## What still reaches every node

| What | Why it stays |
|---|---|
| A revocation | It must hold everywhere before it is acknowledged. Telling only the catalog's voters would do, but each would then wait out the lease of 3 s. They are rare. |
| A founding | Every node keeps the whole catalog, so that no edit needs it. That is about three packets for each node. |
| A crowded group's pace | Each node with backlog tells all others twenty times a second, which is 580 messages among 30 nodes. Telling them in turn would let each claim the same unused share for longer, and we had no storm of that size to try it on. |
| The catalog leader's heartbeats and census | See the [costs of growth](costs-of-growth.md). |
