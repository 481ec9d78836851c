# The whole network on separate machines

## The questions

One machine of 32 cores holds about a tenth of `whole-network`, and then the nodes and the load tool are both full. [A quarter collapsed](real-packets.md#a-quarter-of-the-network-at-8afa47d4) on separate machines, for one known cause.
These questions need more machines. Each is asked only if the one before it has a good answer.

1. With that cause removed, does the quarter hold? It takes three nodes, four relays and six load machines.
2. Do three nodes and eight relays hold all 120,000 personal servers, and if not, what is full first?
3. Do two copies hold on six nodes in three zones, and then ten on 30, while a leader is killed and a zone is cut off?
4. Does the number of machines itself break anything, at 100 and at 1,000?

Every run had virtual machines of four cores for nodes and relays, whose traffic goes through tunnels on their own cores. The network added the 40 ms round trip. Most machines lost 2 to 14% of their time to their hosts.
The checker found no broken promise in any run.

## The quarter holds, at `de96d6bd`

With seed 4101 it met 4 of 18 limits, where it had met one. Visible p99 was 177 ms in calm, 1.7 s in the storm and 5.0 s after the kill, and the storm drained in 41 s. The servers sent 1.9 Gbit/s in calm, and not 15.

Each node still spent nearly two cores when the traffic had ended. We took that for a busy loop, and could not get one with 3,000 servers on one machine. A call graph from a second run showed a queue:
clients show the headers of their views so that a host can notice a loss, and a node read and hashed the log again for each. Two readers serve that queue, hence two cores. Nodes now keep the trees that they compute.

## The whole collapses in the storm, at `8a2e0c26`

This had eight relays, twelve load machines of eight cores, and seed 4102. The relays held about 96,000 connections. In calm the median post was visible in 100 to 390 ms, and p99 was 2.2 s.
**It collapsed as the storm began, and did not recover.** It met none of its 18 limits, and 672,710 submissions had no verdict at the end.

| Second | Verdicts | Bodies asked for | Relays' calls that went on to another node | Dials for a stalled server | Pings |
|---|---|---|---|---|---|
| 18, in calm | 4,725 | 2,632 | under 700 | under 700 | 2,101 |
| 25 | 15,746 | 72,506 | 10,162 | under 700 | 11,068 |
| 35 | 10,084 | 43,397 | under 700 | 2,944 | 38,759 |
| 90 | 13,205 | 166,662 | 3,273 | 2,094 | 29,560 |

Three loops fed on the delay. Members who were not looking asked for each late body, and only 7% of 22 million asks were of use. Relays took a full node for a silent one, and moved 9,400 guests in one second.
Clients then left relays that were no more stalled than the others. None of the three had shown with a tenth of the network on one machine, which met 13 limits.

Loading took 511 s, mostly because a large group's leader builds every first view by itself.

## Questions for the release's code

1. With those three loops bounded, does the whole network recover from the storm?
2. What does the quarter reach?
3. Does a relay that sheds readers bring [the worst day on uneven machines](real-packets.md#with-5000-readers-at-8afa47d4) within 200 ms? That takes the same 35 machines as before.

These three runs were at `0b457b4e`. None had a good answer, so two copies, ten copies and 1,000 machines were not tried.

Each node and relay had a virtual machine of four cores, which also ran its network's tunnels. There were three nodes, and the network added the round trip. Each column is one run of [`hearth-load fleet`](../docs/load-testing.md), and the load tool lagged in all.
"Never" means that over 1% of the samples had no end. A view that lags is marked stale.

| | Limit | `worst-day` | [A quarter](experiments/resting/quarter.toml) of `whole-network` | `whole-network` |
|---|---|---|---|---|
| Personal servers that stay connected | | None | 24,000 | 96,000 |
| Relays, and the seed | | 16, 4104 | 4, 4105 | 8, 4103 |
| Most time that a node lost to its host | | 6% | 47% | 8% |
| Hot group visible, before the storm | 200, or 250 with connected servers | **1,652** | **2,051** | **856** |
| In the storm | The same | **1,820** | **Never** | **Never** |
| After the kill | The same | **1,753** | **Never** | **Never** |
| Its slowest edit saved, s | 0.5, or 1 | **3.2** | **20** | **26** |
| The storm drained, s | 60, or 120 | **154** | 48 | **Not in 160** |
| Submissions with no verdict at the end | 0 | **3** | **14** | **476,989** |

**The whole network is overloaded, though its work no longer grows.** Asks for bodies and dials fell back after the storm's start, and a node's memory stayed at 1.7 GiB, from 5.2. Every live edit of the hot group got its verdict, and p99 in calm fell to 856 ms.
But the nodes gave only about 13,000 to 22,000 verdicts a second, 2,622 readers jumped, and 78,030 views had not settled. The servers were nearly as busy in the last second as in the storm, with next to nothing being saved. We did not find out why, and that comes first.
In calm, one node served next to no reads while the other two each spent 1.5 cores or more on clients.

**The quarter was worse than before,** with 2 of 18 limits. One node lost 47% of its time to its host, so the run cannot say whether the code is worse too. It does show that nothing moves work off a slow node.
Texts took up to 40 s to leave personal servers' views (`erase_ms`), which is past the limit of 30.

**The worst day was worse than before too,** at 1.7 to 1.8 s against 0.6 to 1.0. Machines and code both differed, and we ran no plain sockets this time. Only one reader jumped, and the storm did drain. Relays shed 4,501 readers.
Up to 220 connections a second seemed silent even in calm, with the relays' threads about a quarter busy, which points at the tunnels or the load machines. Nodes refused 71,515 views as outdated, and 2,490 returning servers never had all of theirs.

## The question for the beat

At `9996345b` the whole network collapsed, and left 2,134,797 edits without a verdict. Since then relays answer reads, and nodes save in one round. Half of the network now gives every edit its verdict on one machine, though it still misses limits of time.
One machine cannot hold more, so only separate machines can answer this: **does the whole network still collapse, and what is full first?** It takes three nodes and eight relays of four cores, and twelve load machines of eight.

We had meant to wait until the half met all its checks. We ran it sooner, since the half no longer shows what the whole does.

### It no longer collapses, and is still not carried

This is one run of `a733125f`, with seed 782201, in a build with frame pointers. The load tool added the round trip, and the machines were a generation older than our own. It cost 23 core-hours.
Their hosts stole 2 to 11% from the nodes, 7 to 13% from the relays, and up to 44% from single load machines. **It met 1 of 18 checks, and the storm had not drained when the run ended.**

| | `9996345b` | `a733125f` |
|---|---|---|
| Edits with no verdict at the end | 2,134,797 | 192,853, all of them backlog |
| Edits sent; verdicts | 6.9 million; 779,000 | 3.1 million; 2.8 million |
| Verdicts a second, from the storm's 30th second on | 1,000 to 6,000 | 6,000 to 31,000 |
| Hot group visible at p99, s: in calm; in the storm; after the kill | 7.3 in calm | 3.1; 5.5; 2.6 |
| Bodies asked for, and the share that were of use | 23 million, 19% | 2.1 million, 93% |
| Reads that waited too long | 1.2 million | 10 |
| Dials because a server seemed overdue, stalled, lagging or silent | 333,000 | 25,000 |
| Views that did not settle | 83,059 | 81,652 |

The two runs had different machines and load tools. The checker's only complaint was the missing verdicts. The slowest retraction was hidden from a reader in 11 s, but erasing one from an unwatched server took 45 s at p99, and some had not ended.

**The nodes are full before the storm begins, and still mostly with clients.** These are one node's cores, of four, in seconds 40 to 120.

| Sockets and feeds | Reads | The network's tunnels | Applying and flushing | Consensus and its log | The gates | Idle | Stolen |
|---|---|---|---|---|---|---|---|
| 0.89 | 0.58 | 0.35 | 0.37 | 0.26 | 0.20 | about 0.5 | about 0.1 |

Its threads waited for a core about four times as long as they ran. That node was asked 332,000 times about an audience, and got 219,000 pings, 117,000 reports of what clients had seen, 84,000 probes, 62,000 new guests, 60,000 reads of logs, 41,000 holds and 37,000 calls for summaries.
Most of those follow connected servers, and not edits. Live edits are then late whatever backlog does, so we think that backlog got only its least share. Relays had 0.6 to 1.0 cores idle, and spent about 0.7 on their tunnels.

So the next step is on the nodes' sockets: reports of audiences, guests and holds should travel in one message for each relay and beat, and pings and probes should not reach a node for each server.

## The questions for nodes that follow edits

Relays now keep most of a crowd's routine calls from the nodes, and backlog keeps a least window on a late host. One machine holds only half of the network, so this takes the same 23 machines, and one more for the tool's planner.

1. Does every edit of the whole network now get its verdict, and does every view settle? What is full first?
2. In that run every thread, on every machine, waited for a core three times as long as it ran, beside idle cores. Is that the virtual machines' doing? Three machines of four cores answer that in a minute, with a small program that only passes work among threads.
3. With that run's loops removed, does every edit get its verdict? This time we start eight spare machines, and leave out those that lose most to their hosts.
4. That run did not collapse, but Hearth got only about two of each node's four cores, and the storm did not drain. Is the limit the cores, or the design? The same run with nodes of eight cores tells.
5. With those nodes the relays were full instead, and the nodes half idle. Do 16 relays and those nodes carry the network? The programs are the same.

### Four runs, and none carried it

Each column is one run on a new set of machines, in a build with frame pointers. **The machines and the code both differ, so no column shows what one change gained.** In the second we swapped one node and one relay for quieter spares.
The last two have a larger host than the workload allows. The four runs cost 98 core-hours.

| | The limit | `419670cc` | `677864d1` | `4acf4cfd` | `4acf4cfd` |
|---|---|---|---|---|---|
| Seed | | 783101 | 783102 | 783103 | 783104 |
| Cores of a node; relays of four cores | 4; 8 | 4; 8 | 4; 8 | 8; 8 | 8; 16 |
| Stolen from the three nodes, % | | 6 to 29 | 4 to 30 | 7 to 29 | 12 to 34 |
| Stolen from the worst relay, % | | 60 | 11 | 31 | 33 |
| **Edits with no verdict 160 s after the storm began** | 0 | 675,576 | 135,011 | 219,548 | 96 |
| *Half; 90%; the last of 8,000 returning servers* | | | | | |
| Had their first views, s | | Never | 7.5; 12; 36 | 47; 78; 114 | 12; 19; 34 |
| Had every verdict, s | 74 for the last | Never | 143; never | 141; never | 107; 146; never |
| *The typical; the slowest 1% of the hot group's live edits* | | | | | |
| Saved, ms | 42 | 45,744; never | 223; 1,730 | 1,309; 46,858 | 172; 1,904 |
| Visible, ms | About 55 at p99 | Never | 280; 2,466 | 626; 41,353 | 254; 2,931 |
| The slowest retraction of the hot group hidden from a reader, s | | **Never** | 8 | 16 | 9 |
| The slowest of its texts erased from an unwatched server, s | | Never | 34 | 105 | 30 |
| *Cores computing; sending, with the tunnels; on disk; waking threads or elsewhere in the kernel; the rest. Seconds 20 to 40.* | | | | | |
| A node | | 1.7; 0.5; 0.2; 0.7; 1.0 | 1.8; 0.5; 0.2; 0.6; 0.9 | 3.0; 0.7; 0.4; 0.7; 3.2 | 3.4; 0.9; 0.4; 0.8; 2.5 |
| A relay | | 1.6; 1.1; 0; 0.4; 1.0 | 1.2; 1.1; 0; 0.4; 1.4 | 1.5; 1.3; 0; 0.5; 0.7 | 1.1; 0.9; 0; 0.4; 1.7 |
| Checks met, of 18 | | 1 | 3 | 1 | 2 |

The node is one that lost little to its host, and "the rest" is idle or stolen. The limit of the drain is the hot group's 259,000 queued entries at [the pace for phones](late-host-backlog.md); the cores alone would allow about 6 s.
The checker found no lost or renumbered edit. It did not check texts on disks, since no run settled. In the first run 63 retractions were not hidden within 30 s, and every run left edits without a verdict.
Each also left 62,000 to 87,000 views unsettled, and some erasures of the storm's retractions unfinished. The load tool lagged by 28 to 167 ms at p99.

**The first run collapsed, and two of our own new changes were among the suspects.** Relays dropped late polls and moved their feeds, gates sent 15 million batches out of turn, and a least window let backlog flow while the hot group's live edits starved.
[Feeds](feeding-relays.md), [what reaches a node](what-reaches-a-node.md) and [backlog on a late host](late-host-backlog.md) have each cause. Those loops did not show in the other three runs.

**Why the last were last.**

- With nodes of four cores, Hearth got about two. The tunnels, the kernel and the machine's host took much of the rest. Live edits were therefore always late, so backlog got 2,000 to 20,000 verdicts a second, and 30,000 at most once they had ended.
- With nodes of eight, backlog ran at up to 38,000 a second until second 60, and later as low as 2,500, and the relays were full: their threads waited three times as long as they ran. Clients then made 355,000 dials beside slow ones, and live edits waited tens of seconds. **So a full relay still makes more work, and does not slow the backlog of other groups.**
- With 16 relays too, the last 294,000 edits took 50 s, at about 5,900 a second, on servers that were half idle. That looks like the hot group's pace. If that group had been given its whole pace from the storm's start, it would have ended first. [The count](lagging-pile.md) came later.

**We therefore did not try three networks, or 1,000 machines.** Their plans are in `workloads/`, and have been rehearsed only at a small fraction of their load.

### Waking a core is slow on a busy host

Twelve threads passed work to each other through pipes, and ran for 11 s in all on four cores. On two of three machines they waited 0.4 to 0.9 s for a core. On the third they waited 10 to 12 s, and a quarter of its time was counted as stolen.
With a busy loop of the lowest priority on each core, they waited 4 to 5 s on all three, and next to nothing was stolen. So much of what is "stolen" here is the time to wake a core that has gone idle.
These kernels are also started with options that, by their names, pack threads on few cores and turn off polling before a core halts. That is their owner's choice, and no run of Hearth used such loops or changed them.
It suggests that fewer hand-offs between threads would gain more on these machines than the profile shows. It does not explain all: Hearth's threads waited as long on a node that lost only 9%.

### Wrong guesses

- We expected that removing most of the audience reports, proofs and log reads would free the nodes. Those calls fell, and a node's client threads still took 0.8 of a core.
- We expected larger nodes to help every figure. The queue moved to the relays, and the slowest live edits took over twenty times as long. That run also had slower processors, and was the first with a live window that can grow.

## The question for 0.3.0

Since those four runs, feeds and relays' links have threads of their own, clients dial less beside a slow relay, and the hot group's backlog has its own window. Each was tried only on one machine, which holds half of the network.
**With those, and the host that the workload allows, does every edit get its verdict, and is every retraction hidden and erased within 30 s?** The manual also needs the released code's figures. It takes the same 24 machines, once.

### It is carried, and too slowly

This is one run of `471503b9`, with seed 784201, in a build with frame pointers. No machine was swapped. It cost 19 core-hours. **Every edit got its verdict, every view settled, and the checker found every promise kept in 4.3 million entries.** It met 3 of 18 checks, and [the manual](../docs/performance.md#on-separate-machines) has its figures.

| | `677864d1` | `471503b9` |
|---|---|---|
| Stolen from the three nodes, % | 4 to 30 | 5 to 9 |
| Edits with no verdict at the end | 135,011 | 0 |
| The typical; the slowest 1% of the hot group's edits visible, ms | 280; 2,466 | 167; 1,133 |
| The slowest first views of a returning server, s | 36 | 27 |

These machines were quieter, so we cannot say how much of the gain is the code's. A node still got about 2.2 of its four cores, and saved 16,000 to 31,000 edits a second in the storm.

## The question for three networks

One network has now kept its promises, though not its limits of time. **Do three networks on nine nodes keep them too, when a leader is killed and then a zone is cut off?** That takes 75 machines.
Each network's clients begin on nine relays of their own, so that the answer is about the nodes. Steering is not part of this run.

### They do not

This is one run of `471503b9`, with seed 784202. It cost 79 core-hours. **The host [collapsed](bugs/three-networks-collapse.md) five seconds into the storm, before either fault.** For 50 s it saved under 900 edits a second, and it ended with 6.1 million unanswered. 733 retractions were not hidden within 30 s.
The checker found no lost or renumbered edit in 7.7 million entries. It did not check texts on disks. The nodes lost at most 10% to their hosts and the load tool kept up, so the machines are no excuse. We therefore did not try 1,000 machines.

We lost the nodes' logs and profiles. They were over the limit of one fetch, and we gave the machines back without reading that answer. Their counts are in the report.

We had expected it to hold, since `lost-zones` had just kept every promise on nine nodes. That workload has only half of one network.

## The question for a rule against that loop

The counts suggest that relays start the collapse, by leaving nodes that are only late. A small patch has them stay while most nodes are late. **Does that alone end the collapse?** One machine cannot hold this load, so it takes the same 75 machines, once, with the same seed.

### It ends the standstill, and is not enough

This is one run of `3badab6b` with [the patch](experiments/late-company), on new machines. It cost 93 core-hours. We restarted it twice in its first seconds of setting up: once for the patch's second form, and once to clear a filter that the stopped tool had left.

| All three networks | Without | With |
|---|---|---|
| Stolen from the worst node, % | 10 | 25 |
| Edits saved a second, in seconds 30 to 80 | 34 to 894 | 14,570 to 29,290 |
| New guests; proofs shown, at nodes | 1.8; 5.4 million | 0.65; 0.59 million |
| Retractions not hidden within 30 s | 733 | 29 |
| Edits with no verdict at the end | 6.1 million | 4.9 million |
| Hot groups visible before the storm, s at p99 | 1.3 to 126 | 7 to 22 |

So the relays' moves were the standstill. But nine nodes then save no more than three did for one network, and the hot groups are seconds late before the storm begins. That is a second cause, which we have not found.
In the storm a node's threads for reads took about 0.6 of a core, against 0.3 to 0.4 among three nodes. We would look first at calls that reach a node with no replica.

**The patch is not in 0.3.0.** Both promises are still broken with it, it has had no fault tests, and it leaves writers with a frozen node for 21 s or more while the host is late.
