# Work that follows no edit

## The problem

With 27 relays and no edits, each of nine nodes [used 1.3 cores](experiments/relays-follow-leads/full-size.md). We took that for the cost of links, since each relay keeps eight to each node.
[A small copy](experiments/quiet-relays/quiet-relays.toml) has nine nodes, twelve relays, 4,000 connected servers and 3,100 readers on 8 cores. Its counts showed another cause: **three quarters of an idle node's packets were to other nodes, and most of those confirmed reads.**

Each reader probes every three seconds, and each relay polls every node twice a second. Every such question was confirmed by itself, as it came, by six packets among three nodes.
The profile is flat, since each step finds its memory cold. So we counted wake-ups and packets, and removed those.

## What was changed

| Change | Rule |
|---|---|
| A follower's read takes one trip | Its request is its word that it is in the leader's term. Among three voters the two are a majority, so the leader asks nobody else. That is two packets in place of six. `consensus/replica/reads.rs` has the argument. |
| Routine probes wait for a tick | All relays pass them on at each twentieth of a second of the wall clock. Before, only one group's shared a round. |
| One link keeps watch | Only silence on all links counts against a node, so one is pinged in each beat, on the wall clock. The others are pinged once or twice a second, and all of them as soon as that one misses a pong. A head counts as a pong. |
| Polls wait for a tick | Relays begin their rounds at each half second, so a node confirms each feed twice a second, however many relays it has. |
| Heartbeats fall on ticks | They drift there by at most 10 ms in each. |

## What each gained

These are one node's figures for each second, as the mean of nine. Each column is one run with a new seed, without LTO, and with at most 1.5% stolen. The machine's other cores were busy.

| With no edits | Before | The first three | With polls and heartbeats |
|---|---|---|---|
| Cores | 0.306 | 0.183 | 0.145 |
| Of those, consensus and its links | 0.137 | 0.064 | 0.042 |
| Context switches | 3,888 | 2,069 | 1,590 |
| Packets, both ways | 4,830 | 2,354 | 2,079 |
| Sends to nodes | 1,391 | 497 | 362 |
| Polls of consensus | 1,068 | 380 | 229 |
| Confirmations | 306 | 291 | 152 |
| Feeds confirmed by rounds of polls | 1,713 | 1,703 | 465 |
| Pings | 318 | 167 | 163 |

| With 400 edits a second in all | Before | The first three | With polls and heartbeats |
|---|---|---|---|
| Cores | 0.340 | 0.306 | 0.277 |
| Packets, both ways | 4,381 | 3,497 | 3,273 |
| Hot group visible at the median and at p99, ms | 91; 173 | 73; 128 | 67; 113 |

The 8 cores were nearly full with edits, so those delays are mostly waits for a core.

A second pair, in the other order and with 0.3% stolen at most, had 0.274 cores before and 0.125 after with no edits, and 4,951 and 2,090 packets. With edits it had 0.337 and 0.269 cores, and visible times of 66; 111 and 59; 94 ms.
Its new program also put the questions for leases on ticks. That changed no count, and was taken out again.

**The changes were not timed apart.** The counts separate some: the fall in pings is the third change's, and that in feeds and confirmations the fourth's. Sends for each confirmation, less 130 a second of heartbeats and leases, fell from 4.1 to 1.3, by the first two.
Clients sent no more pings, although a routine probe may now wait 50 ms. Nothing here was run at full size.

## What it costs

- Every half second a node answers all relays' polls at once. At full size that is a burst of tens of milliseconds of processor time, by arithmetic.
- A link on which nothing waits is pinged once a second, so it ends once its node is 2 s late, where it took 2.5.
- On a crowded machine `a_relay_on_a_thin_line_passes_long_messages_both_ways` sent its text twice in 3 of 82 runs, and in 2 of 64 before. We infer that the test's line, whose lock is not fair, starves the other links.
- Relays whose clocks disagree by more than a few milliseconds lose part of the saving.

## Options that lost on paper

| Option | Why not |
|---|---|
| One connection from a relay to a node | A retraction would share a queue with a storm. And links' own packets were the smaller part. |
| The node holds routine probes for its own tick | A reader who comes during a relay's round would wait for two, and a client pings after 80 ms. |
| Close links that are not in use | A storm would begin with their handshakes. |

## What is left

An idle node's time is now mostly 124 probes and 163 pings a second, at a few wake-ups each, and no function has a twentieth of it.

- A client wants its head within 80 ms, so few probes share a round. Longer ticks need a change to clients.
- A confirmed read passes through an apply thread, for about 4%.
- Links on which one node once read from another stay open and are watched, for about 4%.
- With edits, a round of consensus still costs each replica the same however few it holds.

## The worst day's longest wait

The wait across the leader's kill had [risen from about 443 to 519 ms](worst-day-after-the-first-fixes.md). One more run of the whole day at `4e27edfd` had 413, so the rise may be chance.
We sampled all processes around the kill in [a cut of that day](experiments/quiet-relays/kill-in-a-storm.toml), on nodes of three cores and with seven for the load tool. Its longest wait was 406 ms.

| After the kill, ms | What happens |
|---|---|
| 0 to 35 | The kernel frees the node's memory. Its sockets are still open. |
| 35 to 110 | It closes 4,500 sockets, one by one. |
| 140 | The survivors apply edits again. |
| 120 to 440 | **The load tool uses all its cores,** about half of them to connect. The two nodes use four to five of their six. |

A client that dials needs three round trips of 40 ms for its verdict. So the floor is about 250 ms, and the rest is mostly thousands of clients' handshakes on the few cores that simulate them. The election is no part of it.

Two thirds of those dials are of clients for which nobody waits. We [had them begin 0.4 s later](experiments/quiet-relays/idle-clients-dial-later.patch), and the longest wait was 350 and 564 ms, against 406 and 640. That shows no gain, and it was left out.
The patch is a later form, with 0.35 s, which was not run. In the run with 640 the tool was late throughout, and the storm had not drained when the cut's 25 s of settling ended.
