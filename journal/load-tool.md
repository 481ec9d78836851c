# The load tool

The figures here are from single runs on a 32-core Intel Xeon VM that was also busy
compiling (load average 45 to 150). They show what the tool costs, not what the servers can do.

## Who chooses the operations

The schema draws each target from *all* acknowledged posts, while one process can hold only 20,000
of the sockets. So the knowledge is global and the sending is not.

| Option | Why it was kept or left |
|---|---|
| Each worker draws from its own members' posts | Left. With 24 workers the newest post would get a 24th of its reactions, which spares the server its hottest page. |
| Every worker hears of every acknowledgment | Left. Each would need its own copy of 28 million posts, and toggles such as `channel` would race. |
| One planner, which sends orders ahead of time | Kept. |

Only the last was built. Its price is that a target is at least 25 ms old, and that one thread must
keep up. At 64,000 operations a second, orders reached their outboxes 0.2 ms late at the median,
2.7 ms at p99 and 17 ms at worst. Workers hold orders on a plain thread, since tokio's timers round
up to the millisecond and the tightest limit is 10 ms. The readers' workers, which do use those
timers, are 1.0 ms late at the median even when idle.

Post ids go to a file, 32 bytes each, with the newest million in memory. A body is a function of its
operation's number, so a personal server stores only that number and a length.

## Keeping the schedule in a storm

The first version wrote each queue into a scratch outbox during the absence, and moved it to the
connected one on the return. That put 2.4 million pushes and their records into one second, on 13
workers. Live edits on the same workers were then 1,024 ms late at p99, which would have been charged
to the servers against a 50 ms limit.

Queues now go straight into the real outbox while it is offline, personal servers get all the
workers that readers do not need (24), and workers keep their memory from the system (page zeroing
was 7.5% of their profile). The three changes were made together, and p99 fell to 2.5 ms. A server
that will be cut off writes its second half only at the cut, because a large credit would otherwise
let the whole queue leave in one flush.

## Views for returning servers

With `catch_up`, 8,000 servers each load a view of about ten groups, and most belong to the hot one.
Building all of those in full, beside 7,200 readers, put the tool 4 s behind at p99 in a shortened
worst day, with workers at 3.4 GB. The schema lets full views be sampled, so 200 servers now build
theirs and are timed. The rest ask for the same pages, bodies and frames, and check only order. The
worst day was not timed again after this change, so how much of the 4 s it removes is not known.

## A cut server is not online

A server that is cut off for 5 s hosts members of the hot group too. Had it gone on taking live
operations, those would wait 5 s, and `worst-day.toml`'s 1,500 ms limit on the slowest verdict could
be met by no server at all. The schema says that traffic comes from online members, so it counts as
online only once it is back for good.

## Who carries a duplicate

A storm has 48,000 duplicates. With carriers drawn from all 120,000 servers, each would open a
connection for 5 s, and the run would mostly measure a node's descriptor limit. The carrier is
another server of the same storm, which is the case that the design describes: a region that synced
during its outage. It looks nothing up first, so the server does see every copy.

## Faults from outside

| Fault | Chosen | Left |
|---|---|---|
| `isolate`, `replica_rtt_ms` | A proxy in front of each node, which knows the caller by its loopback address | netem, which this kernel lacks |
| `slow_disk` | A preloaded library that also counts syncs, so that a server which went round it would make the run incomplete | device-mapper, which this kernel lacks; ptrace, which slows every call |
| `power` | ext4 on a loop device, shut down without a flush. A test shows that an unsynced tail is lost and a synced one is kept. | `kill -9`, which loses nothing |

When several nodes are struck, all are frozen before any is killed. Otherwise the survivors would
have time to sync or to elect, and a power cut on all nodes would be three separate ones.

## Keeping a history

Restoring a copy for each run would give every run the same history, but a 45 GB history does not fit
twice on the test machine, and nodes rightly distrust a copied folder. A kept run goes on from where
the last one ended instead, and the report says how many came before.

## A wrong guess

The first storm saved 20,000 edits a second while each worker burnt 57 s of CPU, and the tool looked
like the bottleneck. Once it kept its schedule the storm still ran at 25,000 a second, with the nodes'
six cores nearly full. The tool's lag rows are in every report so that this can be told at a glance.

## How it is laid out

One planner decides every operation and sees every verdict, so a target is drawn from all
acknowledged posts. Nothing in the schedule waits for an answer. Workers are single-threaded
processes in which each personal server and reader is a real `hearth-client` with a connection of its own. Personal
servers, timed readers and [the crowd](crowd.md) live in different workers, so that none waits behind another. Every writer names the host's epoch, as a real
personal server does, so its verdicts come with [attestations](../docs/protocol/losses.md#attestations).

In a group with 4,000 edits a second, allow about 3 cores for a crowd of 5,000, and 3.5 for 200 sampled readers. The sampled ones check a signature for
each frame, so they need about 4.5 cores if frames are 8 ms long, and 8 if they are 2 ms long. These figures are from an AMD EPYC without AVX-512.

## A review of the changes from 3cb252dc to 348e912c

A reviewer who had written none of them read each change, and ran nothing. No check was dropped, no workload's load or limits changed, and nothing needs to be undone.
**But the new tool gives better figures for the same servers.** A gain over 3cb252dc is the product's only if both builds ran under one tool, by `--hearth`.

| Change | Verdict |
|---|---|
| [Delays on one task](tool-delays.md) (41e8862f) | Sound. Bytes wait half the round trip from the client's write, and half from the kernel's time for the last of them. Both are checked again when they are handed on, and a dial still pays a round trip. The old timers added about 1 ms each way, so some 2 ms of every gain is the tool's. |
| Readers' notices ten times a second (d904fc97) | Sound. They carry their own times, and workers with personal servers keep 4 ms. |
| Cores for timed readers (65af7295) | Sound. Nothing tells a relay who is timed. All readers arrive at random times and ride in the same parties, so a timed one is no likelier to be among a feed's first eight, who do not ride. |
| The crowd's probes (f6dea9c5, 348e912c) | Sound, within the limits below. A probe names only what was read from the socket a whole delay before, and then waits its own delay. So a relay's lateness still shows in it. The report's row for the crowd's lag is computed as before. |
| `erase_ms` ends when a view gives up its texts (696dd81e) | True of the view. The event comes in the step that drops the texts, and a real server then erases them from its stored view. **It is not true of a search index,** which [keeps the words](bugs/starved-relay-keeps-text-alive.md#what-the-second-fix-left). A run also no longer shows by this metric how late the retraction itself came. |
| A fleet's kept history, the 90th percentile, and no older hosts (8c949a9f, 1006f7bf, 74ce19d9) | Sound. The branch that went was for hosts that the tool never ran. |

### What the crowd's figures now mean

- **The host does not get quite the same probes.** They are the same calls, but may be 300 ms later and say that the reader is further on. The hot group's pace follows them, so most of the gain in the drain is the tool's.
- **The pace no longer waits for the tool's crowd, which falls further behind.** In the run that drained in 63 s, its rounds ended 134 ms late at p99 and 2.8 s at worst, and over 50 ms late in nearly every second of the storm. At 3cb252dc that was 73 ms and 0.7 s.
  A reader with a full socket leaves its party, which shortens the round for the timed ones. How much that gains them was not measured. So `visible_ms` is of 200 readers with cores of their own, and should be quoted with the lines that say that the tool lagged.
- **A cost in the readers' own processors is no longer felt by the pace,** unless it reaches the timed readers, who are too few to move the median.
- **A stall of a relay can be missed by a probe that is put off past it.** Only the worker's own lateness puts one off, so that favours no server, and the timed readers still see the stall.

### The four `unsafe` blocks

All are in `worker/transit/system.rs`, and all are sound: the lengths are those of live buffers, zero is valid for both structures, and the timer's descriptor is owned.
**Three should go.** The `nix` crate has `ReceiveTimestampns` and a safe `recvmsg`, and it was turned down only to save one rebuild. The fourth registers the timer, for which Tokio 1.55 has deprecated its safe call.

The kernel's time is that of the last packet read, on the wall clock. So a step of that clock, or a lost packet that is sent again after later ones, can shorten one delay by up to its half of the round trip. Neither happens on a quiet loopback.

## Changes to what is measured, for runs on many machines

No workload's load or limit changed, and no check was dropped. These are all the changes that can move a figure or a result.

| Change | Effect |
|---|---|
| Idle connected servers have a lane of their own, which shares a worker's spare time evenly with servers that have backlog. Before, they queued behind every backlog. | On a full worker, `notice_ms` and `erase_ms` should fall, and `drain_ms` and a storm's `join_ms` may move either way. Live edits still go first. On four full cores, 6,786 turns had waited over 5 s. |
| The longest wait in a lane is reported as `turn_lag_ms`, and over 500 ms it is named as the tool's lag. | It was part of those figures, and was measured nowhere. Nothing is subtracted. |
| Moving in may take as long as it makes progress, where it had 600 s. Readers had 120 s in all, and now have 120 s without progress. | It is before time 0. A run that stalls now fails after 120 s. |
| With `fleet`, every copy's texts are looked for on the nodes' disks, and one eviction excuses one text among all copies. | Stricter: only the first copy's were. |
| A copy goes on with two thirds of its workers if the rest are 30 s late. | The same operations are sent from fewer machines. The report has `absent_workers`, and the run can pass. |
| If a plan's node is not ready at the end, logs are read from the other replicas. | The run is incomplete, as before, but the promises are now checked. |
| `gather` says `INCOMPLETE` if any report is. | It said `FAIL`. Neither passes. A file without a result matters only if a machine's result is then missing. |
| Faults and the servers' gauges go on until every copy has settled, and `dials_per_s` counts only seconds in which the copy had workers. | The last phase of the first copy's report can be longer. The dials get no empty seconds from it. |
| A fault that the operator makes is looked for as a silence or a restart of each machine's steward. | It excuses nothing. If it is not seen, the run is incomplete. It is accepted within 45 s of its time, and reported at the time seen. |
| `--share-relays` is off by default. | With it, the plan and not the host keeps each copy on its own relays. A figure from such a run must say so. |
| On several machines, `work_by_second` has one row for all workers, and one for all relays if there are over 16. Threads' times are whole microseconds. | Totals and phases are computed first, and do not change. |
| The planner sends short batches of orders itself, and one thread reads all workers, at most every 2 ms. | The tool's own lag should fall where waking is slow. A verdict can reach the planner up to 2 ms later; its time is still the worker's. |
| With over 32 workers of personal servers, fewer of each one's servers move in at once. | Before time 0 only. More of them begin from a neighbour's view. |
| With `fleet`, a fault's leader is the first that a replica of the group names, with all nodes asked at once. | A kill comes nearer to its time. |
| `orders.late_by_*` counts live orders that reached a worker after their time. | New. It tells the planner's lag from a worker's. |

We left the planner's 25 ms lead alone. A longer one would hide slow links to workers, but every reaction and retraction would then aim at an older post, which is a change of load.

### A second reading

A reviewer who wrote none of it compared the tool at 9cbe2a2e and 69c60be4, mainly its checks, its judging and its lanes, and ran only the new tests of `fleet`. No existing workload changed, and no check or limit on a figure was dropped. The table holds. Three things deserve more weight than it gives them.

- **The lane for idle servers can improve `notice_ms` and `erase_ms` with no change to Hearth.** Those figures cannot be compared across that change where workers were full.
- **A run can pass with a third of its workers missing.** The load is the same, so that favours no server. But `gather` then ignores whatever an absent machine reports.
- **Clients now knock on a silent server, and `dials_per_s` does not count that.** A knock is a TCP connection with no handshake. The report counts them apart, as `knocks`, and no check limits them.
