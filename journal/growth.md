# From three nodes to thirty

## The problem

Everything had been tuned on three nodes, where each holds every shard. There a busy shard slows all the nodes that feed it, because they share
its work. At thirty, 27 nodes can feed a shard that three carry, and nine reads in ten pass through a node that does not hold the group.

All runs here were on AMD EPYC virtual machines whose traffic goes through tunnels that take a quarter to a third of a busy node's processor time.
The rehearsals were tests, so this page gives what they found and not their delays.

## Checking a large run

| Option | Verdict |
|---|---|
| One coordinator for all copies | It is still there for small runs. Ten worst days would put ten planners and 43 million entries' records on one machine, and read each log through 30 nodes. |
| Each worker checks what it recorded | A group's writers and readers are on different workers, and the rules need them together. |
| **A coordinator for each copy** | Copies share no group, so nothing needs to be brought together. Chosen. |

The price is that percentiles are for each copy, and are not pooled. The checker is told of outages by a file, since the tool cannot see the
links between nodes. One zone of three cut off needs no entry: every group keeps its majority.

## Throughput

With `spread.toml`, 24 nodes first did about four times as much as three, at 90% of their processor time.

- The founding plan balanced followers and leaders apart, so nodes held 7 to 9 shards, and the fullest set the pace.
- A round's messages are split among 23 peers, and each costs a send. So the consensus and gate threads now rest one beat for every six nodes,
  and the window's floor grows to match.

| Rest at 24 nodes | Window's floor | Live edits a second | Storm |
|---|---|---|---|
| **4.8 ms** | 2,048 | 162,000 | 879,000 |
| 9.6 ms | 4,096 | 171,000 | 889,000 |

One run each. The longer rest added 30 ms to p99 under light load and gained little. The final runs, on other machines, were slower than both;
`docs/performance.md` has them. The slowest machine bounds the whole cluster, because its shards get as much load as any, and the balancer
weighs edits and not what they cost there.

One run reported edits without verdicts. The tool had revised revisions that it then dropped as refused. They were gone once it stopped.

## The worst day, ten times

A rehearsal on 20 machines (two copies, six nodes, two relays) kept the five promises, and broke the rule that a body comes within 5 s. Five
followed on 100 machines: ten copies, 30 nodes in three zones, 30 relays, and TLS. In the first four the hot leader was killed and a zone was cut
off for 25 s.

| Cores a node | Changed before it | Result |
|---|---|---|
| 4 | Views have a link and a line of their own; nodes prefer different followers | It never recovered, and could not be checked. |
| 4 | 1 and 2 below | Three copies had edits without verdicts. Most returning servers never got their views. |
| 8 | 3, and views wait at the node that passes them on | All had their views. Each copy had about 85,000 edits still in outboxes. |
| 8 | 4 and 5; three views at once for each upstream | **The five promises held** over 43 million entries. 1,162 of 7,200 readers waited over 5 s for a body. |
| 8 | 16 views at once again; 768 MiB for feeds; no faults | The same, with 925 readers. |

Several things changed between runs, the machines' size among them, so each cause below is read from counters and code and was not isolated.

1. **Late batches stopped counting.** That kept a frozen leader from filling the window, and let every node go on adding to a slow shard. Its
   holders took in about a gigabyte a second, stalled, and passed their shards on, so that all was sent again. Each gate now has a share of each
   shard, late batches included. Backlog that times out is told `busy`, since `no_majority` sends its client to another node.
2. **A crowd that is spread thin was no crowd.** With 17 readers on each of 30 relays, nothing was paced. Servers that take a feed now count as readers.
3. **One slow confirmation made every later view stale.** After a failure a read waited only 200 ms, which a busy shard never met. A stale view is
   asked for again, at another node: up to 20,000 connections a second, and it went on after the load had ended. A read now waits while the shard has a leader.
4. **The pace stuck at a tenth.** A reader's least lag is from a quiet moment, so its round trip looked like lateness. A relay with few readers also
   reviewed seldom, gained little each time, and the worst of 30 counted.
5. **Clients tried servers in order,** and so all ten of a dead zone, one after another.

**Wrong guesses.** Fewer views at once would spare the links: views took three times as long, and bodies came no sooner. Readers fall out of feeds
that are short of memory: six times as much changed nothing, and was not kept.

## What is left

- Some readers fall many seconds behind in the storm, get the log without bodies, and then wait for those. We do not know why. The suspects are the
  one link that carries all of a relay's groups, the second hop through a node that does not hold the group, and tunnels near their limit.
- So the run on 1,000 machines was not made, and the mended code has not been run on nodes of four cores.
- Only the rehearsals test 1 to 5. No test on one machine fails without them.

## A founding that was lost

The founder named the cluster in its packets before that name was on its disk. After a power cut it took the name back from its peers, dropped
its plan, and nobody could found anything. A simulated cut at each millisecond showed it. The founder is now silent until its first sync.
