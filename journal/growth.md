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
`performance-0.1.0.md` has them. The slowest machine bounds the whole cluster, because its shards get as much load as any, and the balancer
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

Each of 1 to 5 now has a unit test of its rule. None of those shows the collapse that the rule prevents.

## Readers who stayed behind

In the last of those runs the slowest readers stayed 20 s behind for 100 s, while nodes and relays were under half busy. That is 100,000 entries,
where a reader jumps. So something kept them there, and the code showed what:

1. A reader or relay that fell out of a feed, on a server without the group, was sent `getLog` frames. Those have no bodies. On a replica, neither did
   frames over 50,000 entries behind the head.
2. So each reader asked for each body, in up to eight calls at once, over two hops.
3. Those calls used the link and the line that the next frame needed, and each frame also waited for a majority.

A relay that changed its upstream got there at once, since the new one's feed began empty.

| Option | Verdict |
|---|---|
| More memory for feeds | Tried above. It changed nothing. |
| A `bodies` flag on `getLog` | Each frame would still wait for a majority, which a follower does not need. |
| A connection upstream for each reader who is behind | It needs no new message, but a stalled socket would hold bodies that have since been retracted. |
| **`#catchUp`: a frame with its bodies, on a link and in a line of its own** | Chosen. It names the asker's head, so a replica that is behind cannot return a retracted body. |
| **Relays read each group from a node that holds it** | Chosen. It spares a hop, and spreads a relay's groups over many connections. |
| Pacing backlog by how far relays are behind | Not built. |

`experiments/cluster/readers-behind.toml`, on 20 cores of a machine with other work, and a variant with no faults and twice the readers:

| Hot group's retraction hidden, p99 | Before | After |
|---|---|---|
| With faults | 4.0 s | 1.2 s and 0.13 s |
| No faults, a quiet machine | 0.28 s | 0.44 s and 0.13 s |
| No faults, beside heavy builds | 7.5 s, and 25 readers waited over 5 s for a body | Not run under the same load |

So on one machine the old code broke the rule only when it was also starved of processor time. The changes were not measured apart, and the mended code
has had no checked run on 30 nodes.

**What the mend got wrong.** Bodies made a crowd's catching up dearer: after an outage, 1,000 readers each read their own frames, and p99 went from 7 s to
25. They now share them. A relay's frames were also read at the priority of background work, and we raised that after a run in which readers stayed 10 s behind.

**The rule itself was too wide.** In that run 25 readers waited over 5 s, and every such wait was for a version that the reader then saw retracted, hidden
or revised. No server may give one out once that edit is saved. The checker now stops such a wait's clock at the edit's acknowledgment, and reports how many
there were. The clean run on 38 machines had none.

**`feed/retry.rs` stays out of `ask_in_turn`.** There it would repeat every refused call at each hop, when servers are already too busy, and would
miss a replica that fails on the node itself.

## A thousand machines

Two rehearsals came first, at four and at two copies. In the first, one-core machines could not keep up with their readers, and three waited just over 5 s
for a body. The second gave readers more cores, and was clean. A rehearsal at ten copies would have left too little to pay for the run itself.

That saving was the mistake. The run collapsed 20 s into the storm; `performance-0.1.0.md` has the figures. Nodes sent 4 to 8% of their segments again, against about
0.1% at most in the rehearsals, and they went on sending 150,000 segments a second when there was no load left. Four things differed from the 100 machines that
had carried the same clients, and we cannot say which mattered:

- Past 256 machines, the tunnels delay a packet to a peer that has not been sent to lately.
- Each worker shared its one core with its tunnel. Some were still at 100% at the end.
- Holders of uncached bodies had just begun to ping every 1.5 s, and to leave a silent node sooner. Neither rehearsal had that.
- The machines were slower: the same history loaded at 95,000 edits a second, against 120,000.

What kept it going is likely ours. A client's dials are hedged every 0.7 s with no back-off, and only the number of servers bounds how many are open, which
was harmless at three. That pause now doubles from the third open attempt on, which only a unit test covers. The next thing to try is 30 nodes behind a link that drops packets.

The tool also gave no partial result. It reports only after every worker has finished and every log has been read, so a run that is stopped shows nothing.

## Moving a hot shard

Growing from three nodes to six tripled the time to visible. The catalog drops a replica as soon as its successor is named, so it was sent no more bodies, but it
sealed frames until the successor was ready. 532,000 posts were shown without their bodies in one run. It is now sent them for two more minutes, and 1,800 were.

The new nodes also shared cores with the tool's readers, which the script now avoids, so not all of the gain is the server's. Saved p99 still triples in shrinking.
We did not find why.

## A status that was wrong

`cluster status` once said that all shards were in place with a split of 51 to 14. It asked the balancer for moves, and that asks for none during a surge. It
also took no notice of leads that had yet to return to a restarted node. We did not learn which of the two was seen; both now count.

## A founding that was lost

The founder named the cluster in its packets before that name was on its disk. After a power cut it took the name back from its peers, dropped
its plan, and nobody could found anything. A simulated cut at each millisecond showed it. The founder is now silent until its first sync.
