# Where the server stands before the front is rebuilt

The tag `before-front` marks this state. Everything here is one run, with seed 1601 unless it says otherwise, of release builds of `25aa496`. The
commits from there to the tag change receipts, tests and documents. The machine was an otherwise idle VM with 32 AMD EPYC cores and one disk.
[Performance](../docs/performance.md) has each limit.

## The five workloads

| | Checks passed | Hot group saved, p50 / p99 / slowest | Visible, p50 / p99 | Of the dials, of use | Of the edits sent | Of the views asked for |
|---|---|---|---|---|---|---|
| `short-day` | 9 of 15 | 44 / 566 / 2,809 ms | 55 / 683 ms | 83% | 82% | 65% |
| `squeeze` | 5 of 8 | 45 / 47,383 / 69,155 | 61 / 44,892 | 20% | 60% | 28% |
| `lost-machines` | 2 of 7 | 44 / 1,099 / 1,698 | 64 / 1,823 | 94% | 98% | 100% |
| `whole-network-one-machine` | 10 of 18 | 55 / 665 / 4,486 | 70 / 385 | 97% | 96% | 98% |
| `worst-day` | 4 of 16 | 44 / 96 / 1,327 | 190 / never | 33% | 22% | 87% |

The five promises held in all. Two runs broke rules of timing, and we have not mended that, since the causes are the ones below:

- **`squeeze`:** 290 bodies took over 5 s, from a holder that should have been reachable. The three that the report lists fall in the 11 s after the throttle ended. Dials reached 13,418 a second.
- **`worst-day`:** readers had to jump 1,005 times, and 27 bodies were late or never came.

In `whole-network-one-machine` the tool was 33 ms behind at p99, so its two near misses, of 135 and 146 ms, say little. One idle personal server in ten
received over 1.27 MB/s, where the limit is 3 kB/s.

## `short-day` did not collapse, so we made it

We expected the collapse that we had seen before: a live edit's p99 of 152 s. This time the storm drained in 46 s. In its first 20 s the nodes ran 5.9 of their 6 cores,
and 29,847 reads timed out, so it was near the edge. These machines vary in speed by a factor of two, and we did not run 0.1.0 on this workload in the same hour,
so we claim no gain. With `server_cores = 1`, which stands in for a slow hour, it collapses as the storm begins, well before the leader is killed.

Then we took out one suspect at a time. The first two of these runs shared the tool's cores with a compiler at the lowest priority; the tool stayed within 2 ms at p99.

| With one core a node | As it is | No first views (`catch_up = false`) | Clients that wait 60 s before they move |
|---|---|---|---|
| Hot group saved, p50 / p99 | 44 / 200 s | 28 / 149 s | **2.2 / 12.7 s** |
| The storm drained in | 238 s | 180 s | 129 s |
| Dials, and the share of use | 3,124,757; 5% | 2,441,757; 7% | 65,849; 97% |
| Clients that left a live connection | 109,554 | 147,586 | 979 |
| Edits sent again on a new connection | 5,898,010 | 7,204,412 | 486,966 |
| Edits proposed, for 3.4 million verdicts | 5.6 million | 6.4 million | 3.5 million |
| Views asked for, and the share of use | 1,450,779; 1% | 940; 59% | 859,708; 14% |
| A killed node was ready after | 96 s | 103 s | 1.6 s |

All three broke rules of timing, and the checker found no wrong answer in any. The first was still down when its 60 s of settling ended: one edit had no verdict yet, 698 views
had not caught up, and 7,703 servers had none. In the other two, readers jumped, and ended without 40,829 and 9,898 bodies that a node's cache had. We have not shown that
those bodies would have come with more time.

The patient client is `experiments/collapse/patient-clients.patch`. It is no design: it would take a minute to leave a dead node.

**Our first suspect was wrong.** We had blamed first views. Without any, the cluster collapses all the same.

**The cause is that a busy node looks like a dead one.** Pongs and handshakes wait on the same threads as submissions. A client that hears nothing for half a second
dials another node, and 0.7 s later a third. Each of those is as busy. From second 60 to 200, each second had 11,807 dials made beside a slow one, and 477 moves. A client
that moves sends all its unanswered edits again: 29,156 a second, against 12,322 verdicts. That work makes the pongs later still.

A profile of 8 s, at second 26 and again at 70 of a shorter run like the first, agrees:

| Share of the nodes' time | At 26 s | At 70 s |
|---|---|---|
| Threads for clients | 37% | 35% |
| Of the whole, their TLS and other cryptography, mostly handshakes | 17% | 12% |
| Of the whole, their system calls | 12% | 14% |
| Threads that send and answer reads | 16% | 12% |
| Applying and flushing | 25% | 31% |
| Raft and its log | 15% | 15% |
| Checking edits' signatures | 4% | 3% |

Every thread waits for a core two to ten times as long as it runs. The send threads wait longest, so the nodes sent clients 0.04 Gbit/s while they used 23% of the time on
calls that were later dropped. A restarted node is caught in the same crowd, which is why it needs 96 s.

## The loops

| Loop | Finding |
|---|---|
| Clients move and send everything again | **It causes the collapse.** |
| Back-off is reset by a failed dial, or by a byte from the old server | **It keeps it down:** 1,058,583 pauses were cut short. |
| First views time out and are asked for again | It deepens it, and is the largest loop once the first is gone: 675,835 were refused or late, and it was still going 50 s after the storm had drained. |
| Missing bodies are polled for | Small in the collapse, where no frames flow. Once they do, it is next: 6.2 million requests. On `worst-day`, 3.2 million, of which 4% were of use. |
| `busy` has a flat delay, and bodies are uploaded again | Small here. It is **the largest on `worst-day`:** 10.8 million refusals, and 6.7 million bodies uploaded again. |
| Probes are repeated | 135,583 against 38,778 first ones: a symptom. |
| Relays go round their upstreams | 80,329 calls went on to another: a symptom. |
| Nodes propose again when a link reopens | No: 1,161 retries, and no link was opened but those of the start and the restart. |
| Every sender gets a turn when shards are full | No: 398 such turns in 28,640. |

So the front should tell a client that it is alive, and when to come back, without waiting for the threads that do the work. It should refuse a handshake before paying for it.

## Why the worst day fails

Here the relays are the limit, and the nodes are not. Before the storm they send 43 Gbit/s through TLS on nearly all of their six cores. Readers fall behind, the
storm is paced to protect them, and `busy` then loops. To tell our changes from the machine, we ran the first 40 s with no fault, once each, with seed 1602:

| Tool | Server | Visible, p99, before the storm | In the storm |
|---|---|---|---|
| 0.1.0 | 0.1.0 | 212 ms | 6.4 s |
| 0.1.0 | Now | 218 ms | 11.5 s |
| Now | Now | 863 ms | 20.8 s |

0.1.0 fails too, though it once gave 260 ms. The two servers are alike before the storm; one run cannot say whether the difference in it is real. The larger step is the
tool's. All its readers now ask for missing bodies, as real ones do, where before only 200 did. Its reader processes also use nearly all of their cores.
