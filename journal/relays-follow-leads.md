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

`staying.rs` has a writer who stays with a silent leader, one who leaves a frozen one, a node that refuses new connections, and a feed that keeps to the replicas. `vigil.rs` and `leads.rs` test the rule under virtual time. None of these was run without the change.

## Measured

### Nine small nodes

`nine-small-nodes` ran as three copies on nine nodes, on a quiet machine with at most 0.5% stolen. The programs took turns, each with the same three new seeds. `a16869cd` also has other changes, to checkpoints and the forwarder among them, so no figure is this rule's alone. A range is over a run's three copies.

| Program, run | Slowest hot retraction, s | Drain, s | Hot median, s | Hot p99 in calm, s | Guests moved | Calls tried again | Result |
|---|---|---|---|---|---|---|---|
| `177a3317`, 1 | 13 to 23 | 39 to 41 | 4.4 to 8.1 | 0.2 to 0.5 | 15,660 | 37,153 | Missed a rule of timing |
| 2 | 10 to 25 | 47 to 48 | 6.9 to 8.2 | 0.1 to 0.2 | 14,515 | 44,127 | The same |
| 3 | **35 to 39** | 60 to 62 | 5.7 to 12.4 | 0.2 to 0.4 | 21,595 | 55,390 | **Broke the promise of retraction** |
| `a16869cd`, 1 | 0.9 to 2.4 | 25 to 31 | 0.1 to 7.5 | **0.5, 34, 37** | 0 | 99 | Missed a rule of timing, and the limit in calm |
| 2 | 0.7 to 1.0 | 24 to 26 | 0.2 to 0.3 | 0.3 to 0.6 | 0 | 94 | Passed |
| 3 | 0.1 to 1.6 | 38 | 3.0 to 13.1 | **7.7, 34, 37** | 0 | 257 | Missed a rule of timing, and the limit in calm |

No run left an edit without a verdict, so the old program did not stand still on this machine. Which rule of timing was missed was not kept.

**In two runs of three, live edits from before the storm waited up to 37 s, which the old program never did.** No guest moved in them.
[The cause](hot-shards.md) is that the leader's gate and sockets get too little of a full core.

### Failover

These are the longest waits in ms, behind relays, on a crowded machine. The old program was a release build and the new one a test build, which is slower under load.

In calm, from `failover.py`, three runs each. The first run of the new program did not yet move feeds from a node that is cut off, and is left out of that figure.

| Fault | Save, before | Now | Other groups' readers, before | Now |
|---|---|---|---|---|
| Killed leader | 15 to 57 | 15 to 54 | 22 to 62 | 32 to 49 |
| Frozen leader, which other groups are read from | 342 to 371 | 271 to 311 | 320 to 326 | 284 to 323 |
| Cut-off leader | 1,024 to 1,170 | 1,014 to 1,157 | Over 6,000 | 1,050 to 1,177 |
| Killed zone | 18 to 64 | 46 to 90 | 28 to 82 | 39 to 109 |
| Frozen zone | 372 to 522 | 351 to 527 | 314 to 364 | 347 to 439 |
| Cut-off zone | 1,528 to 1,608 | 1,206 to 1,581 | Over 6,000 | 2,049 to 2,068 |
| Frozen follower that leads no group | 6 to 51 | 7 to 15 | 288 to 303 | 281 to 343 |
| Majority frozen for 5 s | 5,152 to 5,277 | 5,190 to 5,218 | 5,153 to 5,229 | 5,087 to 5,216 |
| Leader's disk hangs | 1,203 to 1,258 | 1,227 to 1,277 | 2,986 to 2,998 | 2,989 to 2,994 |
| Follower's disk hangs | 8 to 20 | 8 to 42 | 1,981 to 2,978 | 2,978 to 3,984 |

The last figure comes in whole seconds and is a second worse in the middle, which we did not explain.

From `workload.py`, the slowest verdict in each run. Every promise held in each. The storms are light, at about 7,000 edits each.

| Fault | Before | Now |
|---|---|---|
| Killed relay, in calm | 93, 94, 112 | 245, 107, 112 |
| Frozen relay, in calm | 373, 268, 247 | 1,132, 328, 373 |
| Vanished relay, in calm | 298, 263, 296 | 702, 462, 348 |
| Vanished leader, in calm | 323, 379, 305 | 293, 298, 273 |
| Vanished zone, in calm | 333, 383, 354 | 278, 290, 306 |
| Killed leader, in a storm | 47, 73, 92 | 173, 244, 212 |
| Frozen leader | 248, 273, 227 | 351, 278, 364 |
| Cut-off leader, 7 s after it was frozen | 515, 277, 273 | 1,186, 1,148, 1,069 |
| Frozen zone | 519, 386, 358 | 605, 579, 289 |
| Frozen follower | 383, 382, 392 | 533, 561, 532 |
| Frozen relay | 1,424, 1,262, 248 | 4,788, 3,789, 1,256 |
| Cut-off leader, as the only fault | 1,093, 1,370 | 1,710, 1,498 |
| Leader's syncs take 5 s | 1,286, 1,245 | 1,279, 1,637 |
| Follower's syncs take 5 s | 142, 1,199 | 193, 1,282 |
| Majority frozen for 5 s | 7,573, 7,772 | 6,143, 7,344 |
| Cut-off zone | 1,040, 240 | 1,100, 1,155 |
| Killed zone | 83, 36 | 268, 195 |
| Killed relay | 133, 120 | 680, 305 |

The storms' figures are mostly 0.1 to 0.6 s worse, which the slower build may explain: in the first pair its median before a fault was about 70 ms, against 5 to 21. **They do not show that failover in a storm is no slower,** and the relays' own faults are not explained.
A cut-off leader holds the runs that it has for about a second in both programs. We infer that the old relays were quicker just after that node's earlier fault because they still sent its edits to a follower.
