# Shards

## The problem

3,000 groups, nearly all idle and one very hot, each need one log on three or five nodes. A Raft group for
each was measured beforehand at 250,000–460,000 entries/s against 640,000–800,000 for 64 groups,
so groups share 64 shards. That still leaves 65 Raft groups on a node, and three targets: no
cost when idle, at most 550 ms of waiting when a leader is killed, and no election from load alone.

Raft's own timers pull against each other here. Timeouts short enough for 550 ms fire under load, and each
shard sends its own heartbeats.

## What we chose

- **`raft` 0.7 is never ticked.** It decides votes, appends and commits; all timing is per node. Ten times a
  second each peer gets one packet, with a line for each shard that the sender leads, and no reply. A test
  counts it: three nodes with 64 idle shards send 600 packets in 10 s, and write nothing.
- **Two detectors.** A closed link starts elections at once. Silence takes a second, on a clock that leaves
  out time for which the node itself was frozen. Pre-vote makes a false alarm harmless.
- **Successors take turns,** 50 ms apart, in placement order. Random timeouts would have to be long to avoid
  split votes. The order differs between shards, so a dead node's shards spread over the rest.
- **`Raft`, not `RawNode`.** `Ready` assumes that a snapshot travels in a message, and reads committed entries
  back synchronously. We need neither, and the three ordering rules fit in a comment (`replica/mod.rs`).
- **Memberships are logged whole, in our own encoding.** No network byte reaches protobuf, a restart needs
  no replay of changes, and one loop founds a shard, moves it and replaces a disk.
- **Followers pull snapshots** a chunk at a time, which gives flow control and retries for nothing.
- **Consensus proposes checkpoints and runs the catalog itself,** so the server's driver is one small loop and
  the simulator's is another, with no decision in either.

## Figures

The longest wait of a write across a fault, over 40 simulated clusters of three and five nodes, with 1 ms
links and syncs (`tests/stories/failover.rs`). This is the protocol's share only.

| The leader | Wait |
|---|---|
| is killed | 33 ms |
| is frozen, cut off or loses power | 1,126 ms |
| has a stalled disk | 1,315 ms |
| can send but not hear | 2,125 ms at first; 1,129 ms once it told followers of its resignation |

On real processes, `workloads/failover.toml` (4,000 edits/s, 200 full readers, three 2-core nodes) passed three
runs of three, on a shared Intel Xeon VM with a load average of 50–140. These include the clients' own timers.

| Slowest | Limit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Verdict across the kill | 550 ms | 202 | 290 | 350 |
| Verdict across the freeze and the cut | 2,000 ms | 1,327 | 1,418 | 1,279 |
| Retraction hidden | 5,000 ms | 433 | 840 | 461 |

A run before those failed: 20.5 s to hide, and bodies that came late, though its verdicts met their limits.
The load tool had put the 200 readers on four workers, which were 6 s behind before any fault. It now uses 17.
We did not find out why readers that far behind then stalled for so long after the kill.

**Checked independently** (`9c5b28a`), by reading: the workload, its seed, its limits and the checker are unchanged,
and readers that are 6 s behind before any fault cannot meet a limit of 5 s. So the tool was wrong, and the test
is as strict. But that explains only 6 s of the 20.5, and no test now times a lagging reader across a failover.

## Wrong guesses

- *Hearing from a node is enough for check-quorum.* During a swap one node has two identities, and only the
  new one is alive. The leader counted both, and so neither committed nor stepped down (2 of 12,000 seeds
  were traced to it).
- *One batch from disk for each round trip will catch a follower up.* With small batches the writers were
  faster, and a learner stayed a learner (seed 8208). Eight batches at a time, shared, still lost to a
  storm of retries (`edits` 4160, 10755). A follower now gets at least what the shard wrote in the last 100 ms.
- *`raft` needs only Rust to build.* Its build script runs a bundled `protoc`, and has none for Apple Silicon.
  `patches/protobuf-build` parses the definitions in Rust. We could try it only on x86-64 Linux.

## Known limits

A follower whose machine is slower than the leader's is not waited for: it falls behind, reads from its own
disk, and says that it is stale.

## A leader on a slow line

A line can be too slow for any request and yet never fall silent, so heartbeats also measure round trips. A leader that
has needed 0.4 seconds or more to reach a majority for 3 seconds gives way, if another replica would need under a second, and at most a fifth as long. One that took over while a line was slow waits 30 seconds.
An election's waits grow with the round trips, so that votes have time to come back.
