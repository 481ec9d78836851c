# Relays follow the leads

## The problem

Three networks on nine nodes [stood still in a storm](bugs/three-networks-collapse.md). A relay shunned a node when any one of seven links was 0.3 s late, and sent its writers, calls and feeds to any other. That made the others late too.
A shun also counted as a fault for 10 s, after which a replica was no better than a node without the group. Models' [trials](experiments/relays-follow-leads) showed that only removing this ended the collapse.

## The rule

Only the nodes decide that a leader has failed, and lateness that the others share moves nothing. `upstream/vigil.rs` states it once. The numbers are the rows of [the list](experiments/relays-follow-leads/lateness.md) of what reacted to lateness.

| Row | Before | Now |
|---|---|---|
| 1 | One silent link shuns the node. | Only silence on all links counts. It moves reads, and no writer of a node that the others watch. |
| 2 | `#slow` moves everything for 6 s. | It counts as such a silence. Writers follow when the node hands over its leads. |
| 3, 4 | A slow or failed dial shuns. | Neither says anything against a node that is heard, or still has a link. |
| 5 | A failed knock shuns. | The node is gone, as it is when another takes a lead from it while it is silent. |
| 6 | Writers leave for any node that is not shunned. | They leave one that is gone or cut off, and go to the new leader. |
| 7 | A call tries every node. | It tries the replicas, or two nodes if it knows of fewer. |
| 8 | A watched feed leaves for any node that is not shunned. | It leaves for a replica with no ping outstanding. It also leaves a node that says that it is cut off, which took a failed probe before. |
| 9, 12 | A fault sends reads to nodes with no replica. | A fault only orders the replicas, and silence is none. |
| 10 | A failed probe moves its feed, unless the node says `#late`. | It also stays if the relay has itself seen the node late with a pong, for up to 25 s. |
| 11 | A silent link ends after 3 s. | One to such a busy node lasts 21 s, while that is heard on another. |

Shunning, with its five causes and four spans of time, is deleted. Rows 13 to 20 are as they were: each acts on a node's own word or is bounded already.

The live window now shrinks only for the queue that the node's own network has, and not for the longest round trip to any peer. That is `4-live-window.patch`, which showed that the window stays open and separated no gain in delay. It has no test of its own.

## Where this differs from the trial's patch

`1-relays-stay.patch` bore every silence of a node that led anything. Reading it against the faults that must not get slower gave these changes.

- **A frozen follower that leads other shards** is deposed there, but its readers need not wait for that. So reads leave on silence, and only writers wait for the nodes.
- **A node that leads nothing, or whose shards' other replicas the relay does not hear,** would never be deposed. Its writers leave as its readers do.
- **A deposed node was left only after the relay's patience,** which a storm raises to 2.4 s. It is now left once it has been silent for 0.2 s.
- **A frozen majority** deposes nobody, and the patch kept its links for 21 s. Links to a node that is silent on all of them still end after 3 s.
- **A node that talks and confirms nothing** kept its feeds for good. It keeps them only while it is late with pongs too, and for 25 s at most.
- **The patch took the last leader of a shard from the relay's routes,** which an answer to `#locate` can overwrite. Each node's own last word is kept instead.

## Options that lost

| Option | Why |
|---|---|
| [`late-company`](experiments/late-company): leave no node while most are late | It still shuns the one or two busiest, which hold the hot groups. |
| One budget for all moves | It bounds the harm of wrong moves, and a real failure would have to wait for it. |
| Deleting the feeds' three retries (row 17) | They follow an outage and not lateness, and now reach three nodes at most. Without them the client follows again, which also costs a check of access. This was not measured. |
| Leaving a leader that talks on after another has taken its lead | It would shorten a cut-off leader's 1.1 s. But a busy node's word that it has handed a lead over is late too, and all its writers would leave. It was not built. |

## What it costs

- A relay that alone cannot reach a leader keeps its writers there for 1.2 s if connections go unanswered, or 3 s behind a proxy that accepts them. It was 0.3 s.
- One dead connection to a sound node holds up its work for 2 to 3 s, or up to 21 s for reads if the node is busy. It was 0.3 to 2.4 s.
- A relay that knows two or more of a group's replicas asks no other node until those are gone or say that they cannot serve it.

## Tests

`staying.rs` has a writer who stays with a silent leader, one who leaves a frozen one, a node that refuses new connections, and a feed that keeps to the replicas. `vigil.rs` and `leads.rs` test the rule under virtual time.
