# Long commands, and what else an edit costs on its way to the log

## The problem

A round of the gate took up to 1,024 edits from one fair queue, and they fell into 64 shards. So a command held about 15 edits, and each cost every replica a message, a write and a wake-up.
In a profile of a storm, the threads for Raft and its log took 37 of the nodes' 206 CPU seconds.

All figures here are single runs on three nodes of two cores, with their data in memory, while the machine's other cores compiled. Differences under about 3% mean nothing here.

## Piles

| Design | Why it lost or won |
|---|---|
| [Piles behind the one fair queue](experiments/admission/piles-behind-one-queue.patch) | Written, and never run. A second queue had to repeat the first one's rules: a flood of retractions would have starved a pile's other runs, and a crowded group's paced runs would have left in lumps. |
| A fair queue for each shard, with no timer | A pile grows only while the window is full. I expected that to be enough, but commands still averaged 22 edits, and it gained nothing: 81.3 CPU seconds on a quarter of `cost-storm`, against 78.8 with commands cut off at 16. |
| **The same, and in a storm a pile waits until it is ripe** | Chosen. It waits for 256 edits or 250 ms, or 50 ms if it holds a retraction or a short backlog. While none is ripe, more senders are let in. With under 32 returning servers nothing waits. |

| `cost-storm` cut to 3,000 servers | Commands of backlog | The nodes' CPU time, s | Drain, s |
|---|---|---|---|
| Piles that never wait | 56,198 | 104.3 | 18.0 |
| Piles that ripen | 29,453 and 30,340 | 96.5 and 96.6 | 14.5 and 14.5 |

That is still only 32 edits for a command, against the 256 that I aimed at. I did not count which commands are short. The suspects are the retractions at the storm's start, and the hot
group's shard, whose small room comes free a little at a time.

## An encoder that gained nothing

Encoding had 7.6% of a node's samples. `serde_ipld_dagcbor` gives each field of each map a buffer of its own, in order to sort them. [An encoder that writes in place](experiments/admission/encode-in-place.patch) made the same bytes.
With a switch in one build, a quarter of `cost-storm` took 81.3 CPU seconds with it, and 79.9 with the library. About one second of that difference is explained by calls that only the first run had.

Much of what had been encoded was [calls that are no longer made](paid-texts.md). For the rest, my guess is that the time is in reading the values from cold memory, which any encoder must do. So 370 lines were taken out again.
A share of a profile is not a gain until a switch has shown it.

## What was not built

| Idea | What the profile says |
|---|---|
| Check a run's conditions in the batch | 0.4% of a node. |
| Fewer signatures for a returning server | It sends about 31 runs, since a run is of one member in one group, and retractions go apart. Only a signature across groups could lower that, and that would change the evidence in the log. |
| Keep members' keys decompressed | A check in a batch takes 18 µs. Under two fifths of that is the multiplication, and most of the rest unpacks the key and the signature's point. That would gain about 2% of a storm, and needs a batch verifier of our own. |
| Keep a run's texts together in transit | The table of single texts takes about 5% of a node in the full storm. Readers and hand-overs look texts up by edit, so it needs two ways in. This is the largest step that is left here. |
| Let a run's bytes share the socket's buffer | Decoding clients' messages takes about 1.5%. One waiting run would keep a whole message in memory, outside its sender's budget. |
| Answer copies before the log | With every edit sent twice, the signature is the largest cost of a copy, and it must still be checked. The look-up may read the disk, so it needs a stage of its own beside the gate. And one replica's word on a text is weaker than the leader's. |

With every edit sent twice, 1,000 servers took 72.9 CPU seconds and 9.7 s to drain, against 44.5 and 3.5 for the plain storm. Each copy comes in a run of its own, up to five seconds after its original, so the drain of so short a storm says little.
