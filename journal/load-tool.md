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
