# A full network: `squeeze` is still missed

## The problem

`squeeze` cuts each node to 20 Mbit/s as the storm begins. Quiet groups should still be saved in 3 s. We had read the cause as one long queue on the links between nodes, and made the window small.
That was wrong. **The nodes have no majority for the whole 30 s,** before and after all that is below.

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

## What we would try next

- A client whose dial has been slow to reach its server should make no second dial, and should remember that across connections until it has had a verdict.
- Retries that back off by delay settle where the queue is just long enough to hold them back, and that is too long for Raft. The demand must fall below the link whatever the delay. A node should **keep** a run
  that is sent a second time, until it has a majority, so that nothing is uploaded again and verdicts set the pace.
- A first credit of a few edits, with the backlog's length as a number, would halve the first burst.
- A private network for the nodes' own links should avoid all of it. We did not try one.
