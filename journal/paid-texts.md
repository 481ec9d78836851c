# Telling owners unasked that their texts are safe

## The problem

The fixes after 981eb36 made a storm [a third dearer](cache-follows-log.md#what-it-costs), and nobody knew which. The suspects were the sweeper, the hand-over of texts, larger attestations, and
a second signature check for each run with conditions. A profile cleared all four. In one node's 12,724 samples of a storm, the conditions' signatures had 21, and the sweeper did not show.

The clue was in the load tool's table of seconds. For five seconds after the last verdict, with nothing left to decide, the nodes still used 2.7 of their 6 cores. That was
[`keepTexts`](owed-texts.md). Its design had counted the look-ups in the index, and had called the rest free. But a call is for one member and one group, which in a storm is six texts, and in calm mostly one.
Each call took all of this:

| Step | Cost |
|---|---|
| The member's pass | Two signature checks, alone |
| A majority's confirmation of the shard | A round of Raft messages |
| The empty reply that the door must make | A turn on a reading thread |
| A question to each replica | Three requests, three tasks and three replies |
| A revised post, whose label is never that of its first version | 100 ms of sleep, often a sync, and then the post's state is read |

## Options

| Option | Why it lost or won |
|---|---|
| Ask later, so that a call covers more | A storm's call already covers all of a member's texts in a group. |
| One call for all of a connection's groups | It still needs a pass for each member. Without passes it would tell anyone who has an id whether that post still stands. |
| Batch the questions to the replicas, and keep the calls | It leaves the pass, the confirmation and the turn. |
| Push the word, from the replicas' indexes | A look-up misses the cache: 1.7 µs for each text, on each replica. And an index cannot say that a text is needless. A tenth of a storm's texts are revised or retracted in the same backlog, so many members would still call. |
| **Push the word, from the replicas' marks** | Chosen. "Followed, no hole, swept" already means "stored or needless", and costs a comparison. |

Only the last was built. The node that took a run knows who sent it, so it needs no pass. It asks each replica twice a second about everything. A replica looks at its marks, and answers after the next
sync that it would have made anyway. So a word causes no sync. The call remains for whatever no word came for, and a client that never hears one behaves as before.

[The first design](owed-texts.md#how-the-host-says-so) had turned marks down, since the word would not rest on the disks. Three checks close that gap. The sync must have begun after the look. The shelf's count of
losses must be the one that the marks allow for. And entries from before the node's start are never vouched for, since their files may yet be found damaged.

## Details that matter

- A member who posts every second always owes their newest text, so their timer would still have made a call every ten seconds. A word that ends the oldest debt now starts the timer again.
- A personal server lists all its posts again after a jump or a new epoch. A word that was on its way could strike such a row off. So a word counts only for edits written after the last listing.
- The word names edits, not the run's token. That is 28 bytes for each text, but the client keeps nothing to understand it, and a relay need not translate it.

## A late word made work

The cut-down storms looked finished: under a tenth of the texts were still asked about. At full size it was 436,000 of 1.5 million. Their word did come, but after the five seconds at which a client
begins to ask, and from then on the calls made the nodes later still. Saved edits fell from about 70,000 a second to about 45,000. I had built a fast path whose fallback was the load that it replaced.

| Option | Why it lost or won |
|---|---|
| Clients wait 30 s | A text that was really lost would wait as long for its repair. |
| Answer sooner: ask twice a second, and let a follower that is behind wait a moment | Built. In a storm of 3,000 servers under 3,000 of 558,000 texts were then asked about. It makes lateness rarer, and no cheaper. |
| **The node says that its word is late** | Built too. A replica answers "synced", "later" or "lacked". The node asks again only for "later", and meanwhile sends an empty `#paid`, which puts the client's calls off. A lost text is asked about as soon as before. |

The last was tested with a client on a simulated clock, and has not been timed at full size.

## Copies of saved posts

A copy brings its text again. The leader's word covered only the entries of the command at hand, so every such copy was handed over: a task, and a request to each replica. With every edit sent twice, that was 165,000
hand-overs for 292,000 copies, and 441 texts were really lacked. The leader now also reads its marks for entries of earlier commands. The promise is that of a first copy: the text was sent to a majority, and the leader has it.

Each replica also read the post's state and its own disk, a second later, to find that it had the text already. It now looks in its index first.

## What it gains

Each figure is one run, on three nodes of two cores, while the machine's other cores compiled. The load tool had three or four cores and lagged, so the live delays meant nothing and are left out.
The workload is [a quarter of `cost-storm`](experiments/admission/quarter-storm.toml), unless the row says otherwise.

| | The nodes' CPU time, s | Drain, s | Texts asked about |
|---|---|---|---|
| One build with the word switched off, data in memory | 103.7 | 13.4 | 367,945 |
| The same with the word | 81.3 | 11.8 | 32,509 |
| The word switched off, on the shared disk, which stalled | 145.7 | 32.8 | 377,602 |
| With the word, on that disk | 82.5; and 118.9 and 128.2 in two runs with other switches, in which it stalled | 13.8; 46.9, 39.3 | 29,260; 50,824, 65,186 |
| Before any of this, on that disk | 145.6 | 22.0 | 367,398 |
| 1,000 servers with every edit sent twice: before, on that disk | 118.6 | 16.2 | 196,001 |
| The same with the word, the copies' rule and piles, data in memory | 72.9 | 9.7 | 4,869 |

So the word by itself saves a fifth with free syncs, and more on a disk, since the calls also caused syncs. Hand-overs in the last row fell from 165,072 to 2.

It did not win the memory back. A node's peak in the full storm was 1,425 MiB, against about 1,080 at 981eb36. That run still had the 436,000 calls, and the cause is not known.

