# Where live edits waited in a storm, and what set the rate of draining

## The problem

In `half-on-two-cores`, live edits took seconds in the storm's first 20 s while the nodes had a core idle. `worst-day` drained in about 105 s, against a limit of 60. Nobody knew why, of either.

## How the figures were taken

[Stage timers](experiments/credit/probes.py) counted every live run at each hop, in the clients, the relays and the nodes. Full-size runs were on virtual machines of 32 cores that ran nothing else, with a build that has no link-time optimisation.
**Each figure is one run, and the machines differ:** the same calm held a live edit for 5.8 ms in one run and 8.1 in another. All three nodes share one disk.

## The seconds were in the relay's run queue

These are mean ms for a live edit in `half-on-two-cores` at 3cb252dc. The machine's host stole 18% in the storm, so read them as proportions.

| Stage | Seconds 27 to 32 | Seconds 56 to 75 |
|---|---|---|
| In the outbox, mostly waiting for a connection | 65 | 1 |
| Until the relay's task reads it, beyond the line's 20 ms | **240** | 11 |
| From there to a node | 11 | 4 |
| On the nodes | 106 | 29 |
| From the node's answer until the relay's task runs again | **345** | 8 |

A dial took 860 ms, though its handshake waited only 3 for its turn. The relays' cores were full, and every connection's task stood in one queue, once in each direction.
We had suspected the link that carries backlog. Only a sixth of live edits took it, and they were no slower than the rest.

[Waking polls only between other work](relay-first-seconds.md) ended those seconds. We had meanwhile [written a second cure](experiments/credit/relay-paces-arrivals.patch), in which a relay puts off patient handshakes by its idle time.
We dropped it unbuilt: a member who writes before their server is connected pays two more round trips, and that is about 2% of the hot group's edits in those seconds.

## The drain ran at the least share

Live edits were always late enough for backlog's highest price, so the storm drained at the scheduler's least share. That grew from 1,000 to 4,500 edits a second for each core, over 50 s.
The share is each node's own, and the node that had been killed came back with almost no senders. So `worst-day` ran at 36,000 edits a second where three nodes would have let in 54,000, and half of the network at 14,000.

After that comes the hot group's pace. Its 280,000 queued entries go only as fast as its readers have room, which was 3,000 to 7,000 a second. In one run that added 40 s after all other backlog had ended.

## What changed

| Change | Why |
|---|---|
| **A gate each for live runs and backlog.** The second has a lower priority, and there is one of each for four cores. | A live run waited while a round of backlog was checked or answered. Two gates that each took backlog also split every pile in two. |
| **Piles ripen for 750 ms,** and not 250. A sender hears of its turn at once. | 64 shards' piles ran out of time long before they were full. |
| **A round's long backlog waits with its revisions.** | Most rounds have one, and each then made two commands. |
| **A client fills a small credit,** even if that cuts a run. | It stopped at a run's end, so the start of a long backlog passed for a short one, and went ahead with the retractions. |
| **A relay gives a first credit of 17,** and no more while the backlog waits in its line. | It took in 64 edits from every returning server, in the seconds when its cores were fullest. |
| **A live edit takes the live link,** unless it has been told to wait for another. | It stood behind all the relay's backlog whenever its own server had any. |
| **A replica limits backlog for a shard whose live edits it applies.** | Behind relays only the leader's gate saw those, so the other nodes sent the hot shard as much as any. |
| **A backlog whose turn comes at a relay moves to a much shorter lobby.** | A node that had come back got none. |
| **The least share grows over 20 s,** and not 40. | Views and retractions are over by then. |
| **Repairs keep to their least share while backlog waits,** and can owe 150 ms. | A piece of repair may search a whole group. It was charged 20 ms at most, and so took about a core beside the storm. |
| **Proofs for which no write waits are judged as reads.** | They took 0.2 of the six cores over the storm's first 20 s, uncharged, at the priority of live edits. |

We did not time these apart. On [a storm that fits four cores](experiments/credit/backlog.toml), the first four took commands from 59 edits to 189, and the nodes' CPU from 51 s to 48. The drain went from 12.4 s to 11.0.

| `worst-day`, p99 in ms | Saved: in the storm; after the kill | Visible: the same | Drain, s | The nodes' CPU, s |
|---|---|---|---|---|
| 3cb252dc, with another seed | 185; 165 | 290; 262 | 105 | 965 |
| With a quicker load tool | 133; 140 | 271; 181 | 107 | 888 |
| That, and the first seven changes | 113; 111 | 168; 146 | 81 | 869 |
| All of them, and one beat | 101; 97 | 121; 116 | 87 | 707 |

The second row was a trial of the tool, with settings of its own. In the last row, all but the hot group's backlog had ended after about 55 s. Half of the network drained in 64 s with all of these and one beat, against 79 to 82.

On four shared cores, storms of 63,000, 120,000 and 237,000 edits drained at 8,000, 11,200 and 12,800 edits a second, and the slowest queued retraction was hidden 86 ms after its verdict. Larger storms were run only in the simulator.

**Two mistakes of ours.** We first advised no sender to move while any of its backlog waited for a pace. That is nearly every sender, and a test hung.
And with a first credit of 17, a relay took a node's ordinary credit for a sign of being served. Its line emptied into the lobbies within 20 s, so only 16 backlogs moved to the node that had come back.
The run of 64 s had that fault. **Its cure has not been run at full size.**

One live edit of that run took 44 s, [probably behind its own backlog](bugs/live-edit-held-for-backlog.md).

## What lost

**We guessed that lateness beside idle cores is not backlog's doing.** So [backlog's highest price fell as a storm lasted](experiments/credit/cheaper-with-age-and-dearer-views.patch), from 8 to 1.8.
With a node down, that let in 42,000 edits a second and not 31,000, and the nodes held a live edit for 25 ms and not 13. They still had 28% of their cores idle. Their logs were written only 260 to 320 times a second, and not 760, so we think that the shared disk was full.
Later readers then lowered the hot group's pace, and the storm drained in 100 s and not 81. That run's machine was slower too.

The same patch made views three times as dear. They took 17 s and not 10, and live edits were no sooner.

## What the runs say about the limits

| Nodes' cores busy, of 12 | What ran | A live edit's mean time on the nodes, ms |
|---|---|---|
| 5.3 | Calm | 6 |
| 7.8 | 40,000 edits of backlog a second | 12 |
| 8.7 | 35,000, and a node that catches up and repairs its texts | 27 |
| 9.2 | Handshakes, queued retractions and views | 20 to 27 |

So backlog is not what makes the p99. The storm's first ten seconds and the killed node's return do. A further edit of backlog costs about 50 µs, and its profile is flat.
No node ever used much more than three of its four cores, however long its threads waited. We did not find why. The kernel stops looking for an idle core when the whole machine is about 85% busy, as it was here, but we did not test that.

One live edit in twenty waits 83 ms for its server to connect, in calm too. Nearly all are in quiet groups, and they set those groups' p90 and p99.

## Next

- Let a node that catches up take only the disk and cores that live edits leave, and give it senders sooner.
- The half of a view's cost that is on the sockets' threads is still not charged, nor is what follows a handshake.
