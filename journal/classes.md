# The storm's first seconds: work by class, and a load tool that lied

## The problem

On `worst-day`, live edits took seconds while 8,000 personal servers returned. We took it that handshakes, first credit and views shared the nodes' threads with them, and that
[the budget](one-budget.md) learnt too late. **That guess was mostly wrong.** The seconds were in the load tool.

## How the figures were taken

The full storm and the hot group's 4,000 edits a second, on three nodes of four pinned cores, with 18 to 190 readers and 13 to 26 s of traffic. Each is **one run**, on a 32-core EPYC virtual machine whose other cores
were compiling, and whose disk was shared. The tool had 5 to 9 cores. [Probes](experiments/classes/probes.patch) counted the time of every live edit at each hop, in the nodes and in the tool.
Two runs with all 5,000 readers were spoilt by other programs on their cores. So nothing below is a result at full size, but for the last section.

## Where a live edit waited

Before any change, with the tool on five cores. Means in ms, beyond the 40 ms round trip:

| | Calm | The storm's first 3 s | The next 4 s |
|---|---|---|---|
| At the gate | 0.5 | 1.1 | 1.4 |
| Through the replicas | 5.0 | 10.9 | 13.1 |
| Waiting to be applied | 0.2 | 2.7 | 2.6 |
| From the verdict to the socket | 0.3 | 0.6 | 0.7 |
| From sending to answer, as the client saw it | 8.9 | **477** | **977** |

A node held 0.2% of them for over 80 ms. A worker of the tool runs 15,000 personal servers on one thread, first come first served, and an edit passes through that queue about five times: for its order,
both delays of its link, and both turns of its client. The tool's own measure of lateness said 10 ms, since orders are polled ahead of that queue. [The same mistake](worst-day.md#3-the-load-tool-delayed-its-own-verdicts)
had been found and cured once before. Each personal server has a machine of its own in life, so this wait is not the product's.

## The tool

| Change | What it did |
|---|---|
| **Lanes** (`worker/lanes.rs`): servers with a live edit run at once, then those that connect, then the rest. A task of its own notes when bytes arrive. | With the scheduler, and the tool still on five cores, sending to answer fell from 477 and 977 ms to 41 and 49. The nodes' part did not fall, so that gain is the lanes'. |
| The same, with nine cores | Saved p99 was 182 ms in the storm, and 243 after the kill. On five cores it stayed at 9 s, since the tool needed 7 s to make the connections. |
| **A P-256 certificate.** The library's default had become P-384, also in `bench/roofline`, which said P-256. | Its arithmetic was about a tenth of the writers' workers' time in a storm. It was not timed alone. |
| **A server is woken when its member writes** | See below. |

**Our own bug.** The first lanes left a server in its lane when its member wrote, if something had already taken its connection's waker. About 2% of live edits then waited 0.3 to 3 s. We blamed the outbox's order, queued retractions and
the uplink's window in turn, and found it only by logging each slow edit. In the storm's first 3 s, the edits that were held for over 360 ms fell from between 51 and 192, in five runs, to none in one.

## The nodes

| Design | Finding |
|---|---|
| One budget that learns from lateness ([code](experiments/classes/one-budget.rs)) | Live edits were no later with it: 15 and 17 ms, though a starved tool gave it less to do. But it put off handshakes for seconds, and 23% of hot edits come from returning servers, which then had no connection. A relay's views shared a line with the storm's, and took 0.9 to 2 s. |
| **Lines by class, on threads of lower priority** (`schedule.rs`) | With a tool that keeps up, the 8,000 handshakes are done in 2 to 3 s. A relay's views take 50 to 150 ms. It has no rate, cost or weight. |
| The system's idle class for those threads | Not built. They take shards' locks, and a process cannot leave that class. Beside any busy program, one of them would hold a lock for a second. |
| An executor for whole connections, with a class for each | Not built. A socket's class is not known until it is read, and a returning server writes live on the same one. The probe showed under 1 ms of queue there. |

Backlog cannot be ordered in this way, since it is applied in its shard's order by the same threads. **It is paid for with idle time** (`spare.rs`). If an edit costs *c* and its price is *p*, backlog takes *c* / (*c* + *p*) of
what other work leaves, on any machine.

| Nice value, slice of the reading threads; price | A node's hold on a live edit, mean and share over 20 ms, from the storm's fourth second | Edits saved a second | Views a second |
|---|---|---|---|
| 5, 2 ms; 20 µs | 24 ms, 53% | 66,000 | 4,500 |
| 19, 2 ms; 20 µs | 26 ms, 50% | 70,000 | 4,500 |
| 5, 2 ms; 80 µs | 16 ms, 18% | 32,000 | 8,900 |
| 19, 20 ms; 80 µs | 12 ms, 2% | 33,000 | 10,300 |
| 19, 2 ms; 50 µs, and P-256 | 12.5 ms, 5% | 45,000 | 8,900 |
| 10, 20 ms; 50 µs, and P-256 | Not known, since the disk stalled. Before that, verdicts' median was as in the row above. | 42,000 | 8,200 |

A lower priority alone gained nothing, and a higher price alone gained half. We chose a nice value of 10, since at 19 a busy neighbour would leave reads 1.5% of a core.

A fixed price of 50 µs then left 40% of a two-core node idle, in a storm whose live edits were on time, and its drain went from between 5 and 6 s to 8. So the price now runs from 5 to 100 µs with the lateness of the last few live edits.
At the lateness in the table it is 25 to 100. **That rule was not timed.** It is feedback again, but bounded, and with no memory beyond 60 ms.

We deleted the budget's rate, its five costs and weights, its timer and two of its three signals. The lobby, the window and the pace stay: they bound memory, queues past the gate and readers' bandwidth, which idle time says nothing of.
`one-core-day` and `squeeze`, for which the budget was made, **were not run again.** For those, views and patient handshakes still rest while live edits are very late.

## Found on the way

- **A stalling disk closed the window for live edits.** With syncs of 250 ms it fell to 32 edits, the hot group was saved at 230 a second, and edits waited 5 s at the gate. Fewer live edits do not make a disk quicker.
  Only lateness that the links' round trips explain now closes it. This has a unit test, and was not timed.
- **A hide passed its moderator's own post** in the gate's queue, was told to wait for it, and took the edits behind it through more round trips. That was 0.2% of calm edits, at about 130 ms each, which is a fifth of what a p99 can bear.
  A round is now sorted by arrival. We read that cause from a log of the slow edits, and have not counted them since. After an outage such a chain still takes a round trip for each change between moderation and posts.
- **All of a lost server's clients went to the next in the list.** Each client now steps through the list by a stride of its own. A first version drew the next server at each greeting, and lost the order for callers that name one.
- **A leader gave way only from a round trip of 1 s,** and reads were stale from 0.7 s. It is now 0.4 s. Lowering the limit for its rivals too left a shard with a 4.6 s leader, and a story of the simulator said so.

## Sharing a first view: not built

By arithmetic on the workload, a cache that is kept while a group's head stands would hardly ever hit: each asker brings a retraction and 30 edits, and asks one of three nodes for one of eight channels. Building one view for all who are *in line*
for it would save 40 to 50% of the building while lines are seconds long, which is about 6 of the storm's 250 core-seconds. It would matter more for a crowd of newcomers to one group.

## At full size

Three runs each on a quiet machine, before and after the first scheduler, with the lanes' bug in the tool:

| p99, ms | Before | After |
|---|---|---|
| Saved in the storm | 217, 176, 194 | **419, 428, 455** |
| Saved after the kill | 135, 84, 86 | 87, 91, 113 |
| Visible in the storm | 2,988, 1,245, 1,603 | 2,277, 1,478, 3,559 |
| A newcomer's view | 3,453, 1,975, never | never, in all three |

So it was worse. We think that the lanes' bug explains the first row, since views that flow faster make that lane longer, but had not shown it when this was written. The relays' cores were full in both, and we did not find why newcomers got no view.

## Next

[The next page](first-seconds.md) found why newcomers got no view, paced the queued retractions, and [saved a round trip](early-greeting.md). This is left:

- Echo live moderation into the live chain, as is done for a backlog.
