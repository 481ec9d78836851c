# A full network: the majority returns, but `squeeze` is still missed

## The problem

`squeeze` cuts each node to 20 Mbit/s as the storm begins. Quiet groups should still be saved in 3 s. We had read the cause as one long queue on the links between nodes, and made the window small.
That was wrong. **The nodes had no majority for the whole 30 s,** so a retraction from just before was hidden too late. They now regain it, since [the node speaks first](#the-node-speaks-first). But [the whole file](#the-whole-file-still-fails) still fails.

## What happens

These are single runs on separate machines with an MTU of 1,500: three nodes of four cores, all the file's writers, 20 readers of the hot group, and 80 s. We read each node's queues with `tc -s` and its links with `ss -ti`.

- Only the way *in* is full. Within 2.7 s it holds 10 MB, which is 4 s of the link, in about 1,900 flows. The way out is empty.
- A link between nodes is one flow among those. Its acknowledgments wait in that queue, so TCP times out, backs off to 7 s and more, and the link is closed as silent.
- The first 10 MB is what was already allowed: 32 edits from each server that was just greeted, the hot group's edits, and TCP's own repeats.
- What keeps it full is edits that are sent again after `no_majority` (5,000 to 7,000 a second), and handshakes by clients who look for a better node.

A node cannot see this queue, since it stands before its own socket. Clients can, in their round trips.

## Attempts

| Build | Edits sent a second, while squeezed | Urgent handshakes in the run | Queue at 45 s | Quiet groups saved, p90 | Hot group's slowest | Its visible p99 from 62 s |
|---|---|---|---|---|---|---|
| Back-off, budget and window | 10,000 | 54,000 | | 26.5 s | 58.7 s | 2,347 ms |
| Patience grows with a slow round trip, and a spare dial must connect promptly | 10,000 | 35,000 | 11 MB | 29.1 s | 50.1 s | 5,014 ms |
| **Also: one live edit tests for a majority, and a node that hears the others slowly keeps its runs** | 6,000 | | 4 MB | 25.9 s | 47.7 s | 259 ms |
| Also: one edit of any kind, and a client stays with a server that still speaks (`experiments/collapse/stay-in-a-full-network.patch`) | 5,000 | 34,000 | 0 | 27.1 s | 46.0 s | 3,048 ms |

The last build emptied the queue after 18 s. Still no edit was saved in the next 7, and then a burst of 16,000 edits filled it again. We did not find out why the links were so slow to return. It also recovered
worse, with four times as many requests for bodies, so we kept the third. With one run each, that choice is weak.

A sixth of the workload on a sixth of the rate is no model of it: heartbeats and packets do not shrink.

## Slow handshakes as the sign

A node's links count as strained only while late bytes come. Once they fall silent it looks cut off, and it sends its clients away. So we let clients' TLS handshakes, which cross the same queue, prolong that state.
Meanwhile the node kept its runs, let in no backlog, and greeted ten patient clients a second (`experiments/collapse/slow-handshakes-show-a-full-network.patch`, which also has other trials' switches).

| One run each, on one machine | Saved while squeezed | Retries for `no_majority` a second, 10 to 20 s in | Slowest retraction |
|---|---|---|---|
| Without it: the whole file, on 13 cores, with the load tool's own cores full | Next to nothing | 2,000 to 15,500 | 92 s |
| With it, and with [the other changes](first-seconds.md): 55 s and 90 readers, on 20 cores | Nothing after 2 s | 300 to 1,400 | 30.8 s |

The two runs are not comparable, but neither had a majority, so we did not keep it. Clients still began 2,500 to 11,000 dials a second, and 300 of those ended in a move with all its edits sent again. Two thirds of
all dials were hedges beside a slow dial. Clients wrote only 2.5 to 3 MB a second of the 7.5 that the three links carry, so handshakes that are given up, and TCP's own repeats, must be the rest. We did not confirm that.

## The node speaks first

Every attempt above had each client find out for itself that the network is full. It finds out by pinging and dialling, which is what fills the network. But the way *out* of a node is empty, so the node can tell them all at once.

### How the figures were taken

[The workload](experiments/jam/squeeze.toml) has all the writers, the whole storm and 20 readers of the hot group. Each row is **one run,** built without LTO, on 12 or 16 cores of a busy machine. That is too few: the nodes were already
half a second late when the throttle began, and much of the storm dialled only after it. So the first burst is larger than in the real file. [A script](experiments/jam/sniff.py) sorted every packet that passed one node's throttle.
Each row adds to the one before. The first two had a throttle of only 20 s.

| Build | A node's longest queue, MB | It was empty after | Verdicts a second from then on | What filled it |
|---|---|---|---|---|
| The queue on the links scales backlog, credit, views and greetings, and a full node keeps its runs | 35 | never | | 62 MB that clients wrote in the first 2 s. The node heard no peer, so it measured nothing, and gave up 26,000 edits. |
| Slow handshakes count as a queue when no peer is heard. A window on patient handshakes. Clients send a silent server nothing, and pause their dials. Awaited handshakes are paced. | 18 | not in 20 s | | Steady chatter took half of the link, so the queue shrank by only 1 MB a second. |
| A first credit of 17 edits in place of 32, and half the pool | 15 | about 28 s | 0 | The same. Clients whose handshakes were put off sent further ones to other nodes, so that pacing went again. |
| **A credit of 0 asks for quiet** | 10 | **11 s** | 0 to 1,500 | Nodes advised 700 clients a second to move, and ended the quiet for all at once. |
| No advice in a jam, the least windows, and the word renewed to a few at a time | 8 | 10 s | 135 to 2,200 | Each verdict let a client send all that its member had written meanwhile: bursts of 4 MB. The slowest retraction took 29.99 s. |
| Two live edits for each verdict, lost proposals sent again 48 edits at a time, and Raft's repeats spaced by the round trip | 9 | 11 s | 740 to 1,600 | The links' own backlog. **The slowest retraction took 27 s,** apart from those in the run's last seconds, which had no time to settle. |

What the script showed, in a queue of several seconds:

- **A quarter to two fifths of the bytes are TCP's own repeats.** A flow that waits times out again and again, and each time adds a packet to the same queue.
- **First messages of TLS are another fifth to two fifths.** Each has a post-quantum key share of 1.2 KB. We kept that.
- Acknowledgments, openings and pings are a sixth.

### The whole file still fails

It ran once, with seed 733720, LTO and all 500 readers, on 18 unpinned cores where it is written for 32. Every edit had its verdict, no text was lost, and the checker found no broken promise. It met 1 of its 8 limits.

- Verdicts came again after about 18 s of the 30, at 570 to 950 a second. Quiet groups waited 24 s at p90.
- **Retractions from the throttle's first two seconds were hidden from some readers only after 32 s.** Those readers got nothing until the network was back, though most had caught up some seconds before that.
  In the jam, 180 readers a second left one stalled relay for the other, and each then needs a majority to be let in again. That is the likely cause, but we did not trace it. Relays also gave up about 280 probes, each of which ends a subscription.
- **Afterwards retractions took up to 88 s,** and 272 readers jumped. The load tool's readers were then up to 6 s behind, and the relays' threads waited for a core ten times as long as they ran. So that part needs a run on enough cores.

There is no expected failure for this, since it takes thousands of clients and over 30 s.

### Wrong guesses

- We meant to give each client one congestion window for all that it sends. But 12,000 clients with one packet each on the way already make a queue of over two seconds. Only a server that withholds its answers, and says why, brings the demand below that.
- We expected the links' round trips to show the jam. They show a thin network, but a full one is silent, just like a cut. Only the clients' handshakes tell those two apart.
- The first two rows also held a client's patience at its worst round trip. That did not end the jam, and is out. It was not tried by itself.

### What it costs

- A client that was asked for quiet does not leave its node for 8 to 16 s, even if that node then goes silent.
- If only one node is flooded, by strangers, its clients stay for up to 25 s more before it lets them go. Strangers' slow handshakes do nothing by themselves: the node must also hear no peer, or hear all of them late.
- If a node's line to all others becomes slower by 100 ms or more, it takes that for a queue for 20 to 40 s, and lets in an eighth of its backlog or less.
- A node behind a proxy that ends TLS sees no handshakes, and so never asks for quiet.

## Next

- **A relay ignores a credit of 0.** It should keep its subscriptions while it is told so, and pass the word on to its readers, who would then stay.
- **Quiet groups still wait for the network to return,** where the limit is 3 s. They stand behind the proposals that were let in before the jam was seen. A closed window should have room for each shard that has none waiting.
- The first burst decides the 10 s. Half of it is first messages of TLS, and the rest is what clients had credit for.
- An edit costs the links about 2 KB in a jam, since commands are tiny. Longer ticks would carry more.

## Earlier clients with no credit

A review put a proxy before a relay, which made every credit 0. Personal servers of c46a7bf, of 981eb36 and of this change each saved 60 queued posts, a retraction and nine live posts through it, each kind in its order.
The earlier ones take 0 for 1, so they work but are not quiet.
