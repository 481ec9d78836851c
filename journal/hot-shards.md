# Hot shards on full cores

## The problem

On `nine-small-nodes`, [1% of live edits from before the storm waited 34 to 37 s](relays-follow-leads.md#nine-small-nodes). Three more runs of `4e27edfd` had up to 50 s.
Three nodes share each core there, and the three hot groups land on other nodes in each run, so single runs differ more than most changes do. **The workload still does not pass.**

## The cause

The cores are full, and Linux gives each of about twelve runnable threads an equal share. That is 7 to 8% of a core, whatever a thread has to do.
Consensus and the connections' threads fill any share: a node with no hot lead polled 810 times a second, and a starved one 230 times. The work for each edit cannot shrink like that, so edits queue in three places.

| Queue | How it showed |
|---|---|
| The leader's gate | A signature and an answer take 37 µs. One gate ran for 76 ms a second and waited 915, and passed 2,070 of the 3,500 edits of two groups. Its window was never full. |
| The leader's sockets | A relay's link got about 75 edits in each turn of the threads that also run feeds and calls. Two megabytes stood unread on one link. |
| Applying | A node with two hot replicas ran for 68 ms a second and waited 916. Commands were queued for 0.8 s. |

The tens of seconds are not everyone's wait. The median was 5 s while a tenth of the edits, written from second 7 on, were all answered at about second 55.
We infer that those are the largest personal servers'. The gate takes senders in turn, so whoever sends more than an equal share waits for the whole overload. The relays of 0.3.0 left a late leader, and so spread its signatures over other gates.

The balancer made it worse. It acted after nine seconds, copied a hot follower, and passed no lead until all copies had ended, which took up to 35 s.

The rule of timing that these runs miss is always the same: a body that is not cached takes over 5 s to reach a reader.

## Wrong guesses

- *The live window closes.* It stayed at 1,024 edits and was not full.
- *Revisions wait for their texts while a replica moves.* Edits were late before any move, and no run waited for texts.
- *To part the leaders is enough.* One group's signatures need 6.5% of a core, which leaves no slack.

## What changed

- **A hot lead passes as soon as a node leads or is read from for two hot shards,** in a surge too. That came at about second 4. The reader is the replica after the leader by number, so it changes with the lead, and relays' watched feeds follow it.
  Nothing is copied, but for a shard with one replica. Among 300 triples of shards on nine nodes, the leaders were always parted. In 84 some node kept two roles, and in 63 of those no choice avoids that.
- **Noise moves no lead.** Following counts for nothing, since that made [the trial's patch swing](experiments/relays-follow-leads/full-size.md). Heat rises in three seconds and falls in eight.
  With a margin of a quarter, one lead went and came back, so it is now three tenths. A replica that caught up reported 12,000 edits a second and caused a pass, so heat is now the replicas' median. Only unit tests cover those two changes.
- **No replica moves for balance while 16 senders' backlog waits on a node,** and the catalog's never does. A node tells relays which shards it is still filling, and they read those from the others. Only unit tests cover these.
  Without the catalog as a small change, evening out gave one node a neighbour too many, so it now prefers any move that adds none.
- **A relay's link for live edits has threads of its own.** Those, the gate and applying ask for a nice value of −3, which doubles their share.

## Measured

Each row is one run with its own placement. A cell has the three hot groups, in seconds.

| Program | Stolen from nodes | p99 before the storm | Median | Slowest | Late bodies |
|---|---|---|---|---|---|
| `4e27edfd` | 1.5% | 4.3; 45; 36 | 8.1; 4.0; 4.9 | 36; 45; 37 | 12 |
| The same | 2.9% | 50; 48; 1.5 | 13; 13; 5.8 | 52; 52; 32 | 12 |
| The same | 0.5% | 3.9; 1.4; 0.4 | 1.9; 2.8; 0.2 | 28; 28; 8 | 0 |
| Leads parted, turns 16 times as long, ticks of 16 ms | 0 | 0.6; 0.8; 8.1 | 0.8; 0.5; 6.4 | 25; 13; 39 | 5 |
| Leads parted, threads for live links | 0 | 1.3; 43; 0.2 | 0.9; 9.0; 0.4 | 28; 48; 12 | 15 |
| **The same, with those, the gate and applying at −3** | 15% | 0.6; 1.0; 5.8 | 0.4; 0.4; 0.4 | 10; 11; 20 | 3 |
| The same at −5, and consensus and the logs too | 0 | 0.1; 0.2; 0.5 | 0.1; 0.1; 0.2 | 28; 29; 26 | 12 |
| The same again | 1.6% | 36; 0.4; 0.3 | 1.7; 0.1; 0.2 | 37; 24; 26 | 23 |

The last four rows also have that day's other changes to links, backlog and texts. So **neither the parting of leads nor the threads showed a gain alone,** and the chosen row rests on one run, whose nice values were set from outside.
With −5, consensus took 80 to 120 ms a second where it had taken 70, and the connections' threads fell from 75 to about 40. We chose the milder form for its tails. It was not run on `worst-day`.

Every promise held in every run. But the slowest personal server erased a retracted text after 25 to 58 s with the old program, and 33 to 58 s with the others. All ran under the load tool of `4e27edfd`.

## What lost

The patches are in [`experiments/hot-shards`](experiments/hot-shards).

| Option | Result |
|---|---|
| A longer turn for relays' links | With three nodes on one core and 4,400 hot edits a second, verdicts rose from 3,420 to 3,720 a second. The queue moved to the gate. The census shares those threads, and in one run no lead was parted, probably for that reason. |
| Ticks of 16 ms while consensus waits for a core | It still polled 600 times a second, since its peers' packets wake it. |
| Naming the reader by the placement's order | The founding order is uneven: three nodes would be the readers of 35, 7 and 22 shards. |
| **Any apply thread takes any free shard,** so that hot shards never share one while another is idle | No gain. It was landed and taken out again. |

The last was run with three groups of 3,000 edits a second, on three nodes that shared four cores and had two apply threads each. Cells have the median second's median and p99 in ms, in a storm.

| | Shards tied to threads | Any thread |
|---|---|---|
| Two seeds | 4.8, 8.4; 6.0, 15.4 | 5.2, 10.4; 5.4, 11.0 |
| Two more, beside eight busy loops | 52, 128; 42, 111 | 63, 148; 53, 124 |

Commands waited to be applied for under 6 ms in all of them. A second thread on nodes of one core did cut that wait, from 25-97 ms to 2-3, in one run. So did the larger share, with no more threads.

## What is left

- **Writers are slow to follow a lead when they are late.** A relay keeps a client at the old node while it has any run unanswered there. In one run the old gate still had most of a group's edits ten seconds after the pass.
- The balancer cannot see that nodes share a core, and once passed a lead to the fullest one.
- Bodies are still late, and a larger share for live edits takes from the reads that bring them. Only less work in consensus and the connections' threads can give both enough.
