# Overload: who waits, and where

## The problem

In a storm, 8,000 personal servers hold 2.4 million edits, and a live event must go on beside them. Some
queue has to be long. A Raft log and the thread that applies it are first come, first served, so the long
queue must stand before them, where a retraction or a live edit can still overtake.

## How the figures were taken

Three nodes with two pinned cores each, on a 32-core Intel Xeon virtual machine that was compiling and
simulating at the same time (load average 60 to 160). Each figure is one run. Two runs of one build gave a
hot p99 of 94 and 186 ms, so only differences of two times or more mean anything here.

- *Small storm:* `storm.toml` cut to 1,200 returning servers and 347,000 edits, beside the same 4,000 live
  edits a second.
- *Short storm:* all 8,000 servers, with 100,000 edits of history and 24 seconds of live traffic.

## How much to let past the gate

| Design | Small storm: drain | Best second | Hot p99 |
|---|---|---|---|
| A. One window for all, shrunk when answers are 15 ms slower than the fastest (b6ab06b) | unfinished after 10 s | 34,000/s | 541 ms |
| B. A window each for live and backlog; live commands pass other shards' backlog (7bd2e37). Backlog may add 80 ms. | 4.3 to 4.5 s | 89,000 to 92,000/s | 72 to 158 ms |
| B, and backlog may add 200 ms | 3.4 to 3.7 s | 105,000 to 112,000/s | 204 to 389 ms |
| B at 200 ms, with the apply and flush threads at a lower priority | 5.4 s | 76,000/s | 850 ms |
| B with one thread for clients instead of two | 4.0 s | 95,000/s | 202 ms |
| C. B at 120 ms, and at most 256 backlog edits in flight to a shard with live edits (3bf1a27) | 3.9 s | 98,000/s | 192 ms |

A was my first guess, and it was wrong in kind. An edit crosses about a dozen threads, and on two busy
cores each may wait for a time slice. That delay does not come from the window, so shrinking the window
cannot cure it. The nodes used one core of their two. Storage got faster between A and B, so not all of
that gain is B's.

I also let late live edits shrink the backlog's window
([patch](experiments/admission/late-live-edits-shrink-the-backlog-window.patch)). In the short storm that
window swung between 590 and 9,500 edits, and fell whenever syncs stalled (40 to 180 ms on this shared
disk), which backlog had not caused. It averaged 36,000 edits/s, with a hot p99 of 366 ms.

I kept C because its cap needs no feedback, and so cannot collapse. It bounds the one delay that a live
edit cannot overtake: its own shard's backlog. **These runs do not show that it lowers the hot p99.** In
them, one poll of consensus took up to 20 ms and one round of the gate up to 51 ms, for want of a core.

## Handing back what has waited

At first, a run that had waited 6 seconds was answered `busy`, to stay inside the client's 12-second
timeout. But the least credit is 64 edits, so 8,000 senders keep half a million edits waiting, which is
over five seconds' work. On one node in the short storm, 293,000 edits were handed back while 574,000
were decided, and each was sealed and sent again. Backlog now waits up to 40 seconds, and clients wait 60.
I did not try less credit: it would cut runs, which average about 20 edits, and so cost signatures.

Retractions that were queued offline first shared a class with live ones. There are 75,000 in a storm,
nearly each with its own signature, and at the start they take seconds. They now say that they are backlog,
and go first only within that.

## Duplicates that wait

With 8,000 servers, the threads that talk to clients took 52% of a node's time, mostly in small sends. The
storm's 48,000 carried duplicates name an `after` that is still in its author's outbox, so each was told to wait,
and came back within two seconds through a signature check, the log and two system calls. While backlog
waits over 250 ms for its turn, such an edit is now put off by one to two times that wait, 6 s at most, and a
sender's backlog answers go in one message. Those threads then took 17%. The bulk links moved to a thread of
their own (5%) between the two profiles, so not all of that is this change's.

It did not show in the drain time here, which the machine's other work decided. Three runs of the full storm,
with 22 s of live traffic:

| Shards | Checkpoint | Cache | Least credit | Duplicates put off | Drain | Peak memory | Memory in huge pages |
|---|---|---|---|---|---|---|---|
| 12 | 8 s | 800 MiB, nothing returned to the system | 512 | no | 29 s | 2,723 MiB | 99% |
| 64 | 2 s | 384 MiB | 64 | yes | over 60 s | 1,295 MiB | 17% |
| 12 | 4 s | 640 MiB | 128 | yes | 45 s | 1,788 MiB | 37% |

Too much differs to name a cause. In the second run, a third of the apply thread's time went to reading back
from the tables; in the first, a tenth. Serving 3,000 groups in turn touches every group's pages once between
evictions, which is the worst order for the cache. That is the next thing to try: evict verdicts before pages and
authors, and serve fewer senders at a time. Checkpoints went from 2 s to 4 s on the evidence in `storage.md`.

Flushing and compaction were given a lower priority in the same change, on a guess. Against the baseline, the hot p99
in the storm was then worse on three seeds of three. The run that was meant to compare the two priorities built
the same binary twice, through a shared build folder. It showed only that one binary's p99 runs from 347 to
2,454 ms, so whether the priority helps or harms is not known.

The worst day collapses: 5,200 edits saved a second, with every node's four cores nearly full. It differs from
the storm in its readers, and in the views that 8,000 returning servers load. Admission is fair among writes,
but nothing puts writes before reads. That is our guess at the cause; it has not been profiled.

## A group that floods

`workloads/overload/flood.toml` offers one group 200,000 live edits a second, from thousands of connections.

| | Saved | Other groups' p99 | Peak memory |
|---|---|---|---|
| Fair turns, and budgets for each class and sender | 43,000/s | 10,027 ms | 769 MiB |
| Also a bound for each group, and a thread for the bulk links (5bd74a4) | 90,000/s | 322 ms | 858 MiB |

Fair turns were not enough. The flood filled the class's budget and its senders' allowances, so other
groups were refused before they reached the queue. The profile also showed the client threads reading the
log, which I put down to bodies that waited behind clients, missed their entries, and were cached the slow
way. I made both changes at once. The workload's limit of 250 ms is still missed on that VM.

## A short backlog in a storm

Fair turns by group and then by sender do not help a server with five edits for a large group: it waits for
a turn of each of that group's thousands of senders. So a backlog of up to 16 edits goes first. In
`workloads/overload/latecomers.toml`, the slowest of 188 such servers took 303 ms, while the storm around
them ran at 96,000 to 136,000 edits/s and took 6.7 s.

## Gathering live runs

I expected the gate to waste time on tiny rounds in a hot group, and had it wait up to 3 ms between rounds
when runs came fast ([patch](experiments/admission/gather-live-runs-by-load.patch)). On `hot-ceiling.toml`
cut to 7 seconds and 10,000 members, it saved 60,400 and 59,500 edits/s, against 61,400 and 58,600 without,
in alternate runs. The p99 was over a second in all four. Saturated nodes batch by themselves, so I left it
out.

## Serving a storm in turns

With all of the above the storm still took 25 s on a quiet machine, with a hot p99 of 329 and 730 ms. The figures from here on are single runs of the
full storm beside 16 to 20 s of live traffic, on an AMD EPYC whose other cores were compiling. [Threads](threads.md) and [storage](storage.md) did
most for the drain time. These changes were for the delay, and for the storm's first seconds.

**A lobby.** Giving 8,000 senders a credit of 64 each let half a million edits in at once, cut nearly every run, and made each sender come back
five times. Now a sender has 32, which only keeps its place, and is then given 2,048 for one turn. The protocol did not change. With a smaller
window and short time slices in the same run, the hot p99 fell from 329 to 42 ms, and the first second's from 380 to 69. It did not shorten
the drain, which I had expected: runs grew only from about 20 edits to 30, the size of one member's queue in one group.

**A live edit can depend on its own backlog,** as when it revises a post whose last revision is queued. The slowest hot verdict was therefore
22 s, the length of the storm. Putting a sender who writes live at the head of the lobby, once, took that to 1 to 4 s in most runs.

**Turns can starve the lobby.** With every edit sent twice, a quarter of the storm stood still for seven seconds. Senders who had had their turn kept
resending copies that waited for originals, and the originals were in the lobby behind them. A `waiting` answer now ends the turn: 23.9 s
became 14.6.

**That was half a cure.** At full size the same storm took 58 s. A sender whose turn had ended went back to the same line as those who had had none, and
spent its next turn on the same copies. Such senders now get one turn in sixteen while others wait. With 3,000 servers, on a busy machine, the drain
fell from 29 s to 18 and 22 (one run before, two after), and a counter showed 0.3 `waiting` answers for each copy. **At full size it did not show:** 63 s, on a
host that made the ordinary storm about a fifth slower, with a feed that cost more when behind. What is left is the price of any
edit that comes alone: about 75 µs across three nodes. A node could answer a copy from its own replica and spare the log, but would pay a look-up on
every run of an ordinary storm, where copies are 2%. That was not built.

## What the window should watch

| The window shrinks when | Drain | Hot p99 |
|---|---|---|
| Answers are 120 ms slower than the fastest | 12.9 s | 36 ms |
| 30 ms | 12.1 | 31 |
| 18 ms | 12.1 | 27 |
| Commands wait 8 ms to be applied, by the leader's report | 12.3 | 34 |

The deep queue had bought nothing once threads rested. It was also wrong for the worst day, where nearly every shard has a live edit or a read, so
that nothing can pass: there the hot group's edits spent 130 to 190 ms past the gate. A bound of 18 ms does as well here as the report does. But it
takes a disk that has become 5 ms slower for a queue, and would then close the window for nothing. With such a disk the report drained in 13.5 s.

## Signatures, shards and the build

`storm.toml` with 20 s of live traffic, one run each, within ten minutes on an idle 32-core EPYC virtual machine whose host was busy. It ran at about
half the speed of the machine above. The variants are in [one patch](experiments/admission/storm-variants.patch).

| Variant | Drain | Hot p99 | A node's CPU from time 0 |
|---|---|---|---|
| **One signature for a run, 64 shards, one unit of optimisation** | 20.1 s | 61 ms | 43 s |
| One signature for each edit | 34.3 s | 268 | 68 |
| 12 shards | 18.8 s | 48 | 41 |
| 256 shards | 21.2 s | 63 | 46 |
| Thin link-time optimisation | 23.3 s | 356 | 50 |

Runs are worth 1.7 times. Twelve shards gain 6%, which one run cannot tell from noise, and would leave half of a 24-node cluster leading nothing, so 64
stays. Optimising as one unit takes about three times as long to build. The thin build ran first, on memory that had not been touched, which
explains some of its p99.

## Choices that I reasoned about and did not measure

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who limits strangers? | The leader writes an allowance into each command, and every replica applies it alike. | A limit for each connection is reset by reconnecting. A look-up at the edge fails on a node without the shard, and takes a newcomer's first post for a stranger's. |
| How is a crowded group's backlog paced? | Excess is answered `busy`, with a turn in the future. | Parking it in the queue would tie up the credit that its sender needs for other groups. |
| What waits in the queue? | The run's bytes. It is decoded at its turn. | Decoded runs take more memory, and a refusal would cost a full decoding. |
| How are gates divided? | By connection. | By shard, one hot group could use only one core for its signatures. |

## Each claim's test

| Claim | Test in `hearth-server`, or workload |
|---|---|
| Credit | `senders_who_keep_to_their_credit_are_never_refused`, `credit_falls_as_senders_drain_…` |
| Turns | `a_sender_passes_only_during_its_turn`, `one_groups_storm_does_not_hold_up_…` |
| Jittered returns | `a_cluster_that_is_down_is_not_hammered_…` in `hearth-client` |
| Three times capacity | `overload/thrice.toml` |
| Classes | `retractions_and_live_edits_overtake_the_backlog`, `urgent_runs_get_the_larger_share_…`, `a_live_command_passes_other_shards_backlog_…` |
| Allowances, before signatures | `what_is_past_an_allowance_is_refused_before_its_signature_is_checked` |
| One member floods | `long_runs_buy_a_sender_no_larger_share`, `a_flooded_group_still_takes_a_run_from_each_other_sender` |
| One group floods | `a_group_that_floods_does_not_hold_up_another`, `overload/flood.toml` |
| Five queued edits in a storm | `a_short_backlog_goes_before_a_storm`, `overload/latecomers.toml` |
| Memory is bounded | `memory_is_bounded_however_many_flood_…`, `overload/flood.toml` |
| Strangers | `strangers_cannot_fill_the_verdict_table` |
| Crowds | `a_crowd_on_one_node_slows_its_groups_backlog_on_another` |

**Checked independently** (`b52c424`), by reading: the credit test asserts that credit falls while many drain, but
its senders did not have to overlap. They now start together, with the same assertions, which is harder to pass
without a refusal.
