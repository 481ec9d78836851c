# Fifteen minutes of faults on separate machines

The fault tests share one kernel, and each has one fault or a few. This trial puts the nodes on machines
of their own, and lets faults follow each other closely under the hot group's load.

## Method

- **Machines.** Three group servers of 4 cores and two load machines of 8, all AMD EPYC virtual machines.
  Their traffic goes through tunnels that use their own cores, so the times are no benchmark.
- **Build.** A release build without link-time optimisation. Default settings, and TLS on client links.
- **Load.** `hearth-load run --node ... --listen ... --workers 12`, on `hot-group.toml` with these changes:
  900 s, 120 s to settle, no speed checks, and 50 readers. With 50, two servers were nearly 80% busy while
  the third was away; more were not tried. The seed, 415148, was fresh.
- **Faults.** The kind, target, length and gap of each were drawn beforehand from the same seed. Only the
  replacements were spaced by rule, minutes apart. A power cut kills the process and drops its unsynced
  writes. A replaced node is a new machine with an empty disk and the old credentials, started with the
  usual command about 37 s after the old one was destroyed.
- **Witness.** Each node's `/status` was recorded about twice a second, and each start and exit was noted.
- **Rehearsals.** Two of 40 s came first, and passed. In the first, the data folders were by mistake not
  on the disks that lose power.

| Fault | Count | Of which | Length |
|---|---|---|---|
| Partition | 17 | 6 a node from its peers, 4 from clients too, 5 one-way, 2 each node from both others | 3–18 s |
| Pause | 7 | 2 of two nodes at once | 4–18 s |
| Power cut | 7 | 3 of two nodes, 3 of all | 4–14 s |
| Replaced node | 4 | All were followers of the hot group | |

## What the checker sees of a cluster that it did not start

| Promise | Checked | Not checked |
|---|---|---|
| Saved means numbered | Every acknowledgment, against every node's final log | |
| One log | Every node's log, and every entry that a reader applied | |
| No silent drop | Every edit has a verdict, and each rejection is true | Nodes are not asked for verdicts afterwards, and this workload has no second carriers and no offline queues. |
| Retraction works | Sampled views; none is fresh without an edit acknowledged 10 s before | That views go stale without a majority |
| No majority, no writes | | All of it, though the last line says "every promise held" |

The tool knows nothing of the faults, so it also misses a node that exits, and holds an outage against the
5 s rule for bodies. Exits, and writes without a majority, were checked by hand from the records.

## First run, at 59bf99d: failed

| | |
|---|---|
| Edits | 3,598,698 sent: 3,542,397 saved and 56,301 rejected |
| Checked | 3,602,409 entries on each of three nodes, 50 readers and 83,982 views, with no finding |
| Without a majority | 10 spells. Nothing was acknowledged in any whole second inside one. |
| Faults | Each shows in the nodes' records, as a gap, a restart, a lost link or a new term. |
| Nodes | None exited or logged an error. The replaced ones voted on all 65 shards 4 to 12 s after starting. |
| Bodies | **7 readers waited over 5 s for a body whose holder was connected,** which fails the run. |

It found two defects, and both need one fault soon after another.

**Clients stayed with a failed node.** With one follower frozen or cut off, the saved rate fell from 4,000
to as low as 2,800 a second for the whole fault, and the slowest edit took 19 s. A like cut after three calm
minutes cost 24 ms. While there is no majority a client tries server after server, and each move doubled
its patience, up to 32 times; that took 80 s on one server to clear.
[`experiments/second-fault.toml`](experiments/second-fault.toml) shows it on one machine: the slowest edit
took 18.1 s, and 1.3 s without the first fault.

**Readers that fell behind lost bodies.** Over all readers, 137,787 posts never got their bodies. All were
sent during one 18 s cut of a follower, and two of the three printed violations begin as it healed. The
likely cause, from reading the code, is that a reader listed at most 4,096 missing bodies and forgot the
rest. The third printed violation began a second after a majority returned, and that body did come.

## Second run, at b4d3892: passed

That commit lets a client's patience shrink as soon as a server works again, and lists up to 131,072
missing bodies. The run had new machines and empty disks, and the same workload, seed and 35 faults.

| | First run | Second run |
|---|---|---|
| Edits saved, and rejected | 3,542,397 and 56,301 | 3,542,424 and 56,274 |
| Entries and views checked, with no finding | 3,602,409 and 83,982 | 3,602,436 and 84,403 |
| Readers that broke the rule on bodies | 7 | 0 |
| Bodies that never came | 137,787 | 0 |
| Slowest verdict during a fault of one node | 19.3 s | 3.5 s |
| Acknowledged in whole seconds without a majority | 0 | 0 |
| Nodes that exited or logged an error | 0 | 0 |
| From a replaced node's start until it voted on every shard | 4–12 s | 4–14 s |

Again each fault shows in the nodes' records.

## What this does not show

- It is one schedule, passed once, after fixes that the same schedule prompted.
- The late body just after a majority returned was not explained. It did not recur in the second run.
- In 7 of the 25 faults of one node, the slowest edit took over the 2 s that `failover.toml` allows.
- The draw never replaced the hot group's leader, and no fault struck while a node was rebuilding.
- A replaced node's own records end up to 10 s before it was destroyed.

## The outside checker on separate machines

That trial could not judge outages, disks or second carriers. [The outside checker](../checker/README.md#on-a-cluster-of-your-own) can.

- **Machines.** Five of 2 cores held a cluster of five replicas, and three of them a second cluster of three. Two more held a chain of two relays
  for each, and each checker had a machine of its own. All were AMD EPYC virtual machines, with TLS on every link.
- **Set-up.** By `docs/cluster.md` alone, with default settings. The build was a release build without link-time optimisation.
- **Load.** 420 s, at 300 edits a second on three replicas and 200 on five.
- **Faults.** One schedule, written beforehand, struck both clusters. The outages were taken from the times of its steps, less a quarter
  of a second at each end. Every node's files were searched about 25 s after the load ended.

| Fault | Count | Of which |
|---|---|---|
| Partition | 8 | 2 one-way, 1 with no majority anywhere, 1 with overlapping sides, 1 with a relay on the small side, 1 from clients too |
| Pause | 2 | In one, a node that had slept through writes woke while a majority slept |
| Power cut | 7 | 4 of a majority or of all; 1 of a relay; 1 just after an empty node had started. After one, those who had lagged returned first. |
| Lossy network | 1 | 5% lost, 5% doubled, 10% reordered, and a power cut meanwhile |
| Destroyed machine | 2 | One came back empty with its credentials. The other was replaced by `join` and `remove`, which took 12 and 13 s. |

| Run | Three replicas | Five replicas |
|---|---|---|
| First, at `b5f412b` | **Failed:** five edits waited for ever. The checker then ran out of memory, and its history was lost. | Not run |
| Second, at `b5f412b` | **Failed:** six edits never got a verdict. | Every promise held |
| Third, at `16cb50a`, with the checker mended | Every promise held: 61,575 edits saved | Every promise held: 49,133 saved |

Both failures were the checker's. The first run's write-ahead log showed the five edits, sent 2,515 times, and no trace of the run that they
waited for. In the second, each of the six was last sent to a destroyed machine, unanswered, and never sent again. Senders on a full socket
share one future in the WebSocket library, so one sender's timeout cancelled others, which ended in silence. Against a server that never reads,
56 of 1,000 senders ended so. The memory went to `asyncio.run`, which built the history's `repr` as it returned.

A backup of the second run, taken under load, was restored on three of the machines. They were ready in 2 s, and the running relays stated
the new epoch. Its contents were not judged there. In the second and third runs no node exited by itself or logged an error, but
the first destroyed machine's log was lost with it. All of this took 20 core-hours.
