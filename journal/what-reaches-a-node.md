# What still reached a node for each client

## The problem

On separate machines [the nodes were full before the storm began](whole-network.md#it-no-longer-collapses-and-is-still-not-carried), with clients and not with edits. This page follows each kind of message that the busiest node got.
The counts are of that whole run, which took 181 seconds, and the cores are from its profile of seconds 40 to 120.

| Message | Count | Why it came | What it is now |
|---|---|---|---|
| Reports of audiences | 332,000 | Each was repeated for every frame and second, since a node could not tell its relays apart and let reports lapse. | A report stands while its follow lasts, and is sent when it changes. Only a lack of room lapses, or a relay that hangs would hold back a backlog. |
| Pings | 219,000 | By arithmetic, a third were the links' own. The others were clients' pings, passed on to hear that their edits only wait. So lateness made work. | A link that brings frames or replies is pinged a fifth as often. The relay says itself that a live edit waits, since the node's word meant only that it was there and not cut off. |
| `#seen` | 117,000; 0.11 cores | The relay showed each header once, but a view's header is signed for one reader. Each cost the node about a millisecond. | It shows each *claim* once: the epoch, number and root. It checks the signature first, or a forgery could stand in for a genuine proof. |
| Probes | 84,000 | A crowd's relay asked every 9 ms. | A client marks a probe that only keeps its view fresh. Those share a round every 60 ms. |
| New guests and holds | 62,000; 41,000 | One for each connection | They remain, in one packet for each link and tenth of a second. |
| Reads of the log | 60,000 | Each revision and retraction in a group that is set aside is fetched by its author's server, with a confirmation and a check of the pass. | The relay judges the asker, and the node reads with neither. |
| Summaries | 37,000; 0.11 cores | Each passed over every item in a minute and a half of the hot group. | Indexes lead to the items that it names. The node still signs each. |

## What the load tool could not show

**Its servers all borrow one view at the start,** so their claims are equal, and showing each claim once removes nearly every `#seen`. A real server that has set a group aside would show its own, ever older, header on every connection.
So a relay now sends such a server its newest checkpoint, once for each connection. The server shows that instead, every relay has seen it, and it reveals more losses than the old header did.

**Its servers witness nothing.** Sixteen real ones fetch each retraction, and each made two confirmed calls with a pass. At 150 retractions a second that is 4,800 calls, or more than all the calls in the table together.
`getWitnessed` is one call whose answer is the same for all. A relay gathers those, and the node reads and signs each run once.

In [a trial](experiments/witnesses/README.md), sixteen witnesses fetched each of 400 retractions through one relay in 16 seconds. One process of the tests' build held three nodes, the relay and the clients, on a crowded machine. It is one run.

| | Idle | `getLog` and `getAttestations` | `getWitnessed` |
|---|---|---|---|
| Calls that reached a node | 0 | 12,800 | 64 |
| Confirmations | 2 | 9,035 | 66 |
| CPU of the whole process, s | 1.7 | 21.8 | 3.9 |

The old way went first, and so also paid for the first check of each pass.

## What was measured

These are messages a second at all three nodes. Each change removes its own kind, so each row is the gain of one change by itself.
The workload is `half-on-two-cores` without its storm, cut to 12,000 servers, 200 groups, two relays and 540 edits a second. It had four cores of a crowded machine, with seed 8001, and each column is one run.

| | `9cbe2a2e` | `ff232897` |
|---|---|---|
| Reports of audiences | 229 | 53 |
| Pings | 192 | 154 |
| `#seen` | 30 | 0 |
| Confirmed reads of the log; unconfirmed ones | 47; 0 | 0; 47 |
| Probes | 78 | 78 |
| Cores of the threads that answer calls | 0.054 | 0.046 |
| Cores of all three nodes | 1.31 | 1.30 |

Routine probes gain nothing here, since 40 readers probe less often than the new period. At this size consensus sets the nodes' cores, and they differed by more between two runs of one build than these changes can save.
Most of the remaining reports were of one reader more or less, which no longer counts as news.

One more run met a stall of the machine's disk, and showed the loop by accident: pings at the nodes rose from 190 to 970 a second. That is why the relay now answers them. We did not repeat the stall afterwards.

### Twice the servers

The target is that twice the connected servers add under 10% to the nodes' CPU. **We have not shown that at full size,** since the run with 90,000 servers had not ended after seven minutes, and gave no report. We do not know why.

| Build and machine | Servers | The nodes' cores | Of those, for clients and calls |
|---|---|---|---|
| `9cbe2a2e`, four cores of a crowded machine | 6,000; 12,000 | 1.31; 1.31 | 0.36; 0.36 |
| `ff232897`, the same, when it was more crowded | 6,000; 12,000 | 1.13; 1.30 | 0.31; 0.34 |
| `ff232897`, 32 quiet cores and 2,250 edits a second | 45,000 | 2.63 | 1.12 |
| An earlier build of these changes, the same, with another seed | 60,000 | 2.42 | 1.12 |

The second row misses the target. Most of its rise is in consensus and its log, whose batches follow how busy the machine is, so we do not trust it or the first. The last two rows show no rise for a third more servers.

## A cold start

`workloads/cold-relays.toml` has 60,000 servers, and kills all four relays for two seconds. This is one run on a quiet machine of 32 cores, with seed 783002, before checkpoints were sent to readers of summaries.

| From the kill, or from the edit if that came later | Longest, s |
|---|---|
| A verdict | 12.4 |
| A post on a reader's screen | 10.8 |
| A post counted by a server that does not watch | 22.7 |
| A retracted text gone from such a server | 20.4 |

Every edit got its verdict, every view settled, and every promise held. The tool times what servers notice, and not the mark of freshness itself.
The relays' handshakes took the first six seconds. The nodes' threads for clients and calls rose from 1.1 cores to 2.8 at most, and were back at 1.4 after thirteen seconds.

A cold relay can tell of no proof that the host has passed it, and used to give each to its client's node. Proofs now wait at the relay until their client writes, leaves, or next speaks after five seconds. The furthest of each group still goes at once.
The first version dropped the waiting proofs of a client that left, which we found by reading. Even so the nodes got 8,500 proofs a second for three seconds. Those were probably the furthest ones, which are sent again in each twentieth of a second.

## Options that lost, and wrong guesses

| Option | Why not |
|---|---|
| A relay keeps its clients' offers, and a node asks all relays for a missing text. Then a guest costs nothing until it writes. | All that guests' messages cost the three nodes was 0.05 cores with 60,000 servers, and most of that was for edits. Asking all relays would add a round trip to each uncached text, and make a node's neighbours grow. |
| Routine probes ride the rounds of polls. | A client that waits 80 ms for a head sends a ping, and one that waits 400 ms takes its server for late. |
| A relay computes each log's tree, and judges views itself. | It covers only the entries that the relay still has, and old headers are the dear ones. |
| A client shows nothing while the host says that it has not restarted. | It would miss a host that was put back with its memory. |
| One signed tree of members for each stretch of the log, in place of signed summaries | The cost was in searching, and a signature is about 15 µs. |
| All of a link's calls wait for a beat. | A caller who pages through a log would get ten pages a second. |
| A relay answers `getLog` from the frames that it has. | A storm's frame is forty times the size of the entry, and relays are short of bytes. |

I expected guests to be dear, since they are many, and they hardly show in any profile. First views are still built for each caller, since each is signed with its reader's nonce. They took under 0.1 cores of the busiest node.

## What is left

One endorsement and one hold for each connection, and one signature for each summary, still follow the number of servers. With 60,000 servers those are 200, 210 and 440 a second for the whole host.
On separate machines these changes did not carry the whole network. [Late probes moved feeds](bugs/late-probes-move-feeds.md) there, which made far more work than all of the above.
Guests that are not writing [now stay at a late node](bugs/late-node-moves-every-guest.md), but still move with their offers when their link ends.
A relay spends about 75 µs a second on each connection, with its frames. No one function has a tenth of that, and most of it seems to be the first touch of cold memory.
