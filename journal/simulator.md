# The simulator

## The problem

The bugs that lose data need several faults in a narrow order: a crash between two writes, during a swap,
after a move. Tests on real processes reach few such orders, and cannot replay one. `docs/simulator.md` says
what the simulator does. This is why it is so, and what it has shown.

## Choices

- **Decisions live on the side with no I/O.** Checkpoints, snapshots, compaction and healing are all in
  `Consensus`, so the simulator's driver decides nothing, and what it tests is what ships.
- **Fixed steps of a millisecond,** not a queue of events. It wastes some time on idle steps, and is much
  easier to read.
- **Two workloads on one cluster.** Signatures make a run of real edits about four times as slow, so
  consensus is also run alone, under a machine that stores only an index.
- **Each seed draws a subset of the faults.** With all of them in every run, a rare pair seldom meets.
- **A stand-in for the server's front.** The real one is built on Tokio. The cost is that admission, access
  and bodies are not simulated, and that the stand-in can be wrong: see below.

## What it found

| Finding | Seeds | Told in |
|---|---|---|
| Resuming imposed an empty placement; former identities were forgotten | 44 of the first 1,500 | `disks-that-lie.md` |
| A leader counted a given-up voter, and was stuck | 2704, 4473 | `shards.md` |
| Resuming was refused for a loss that no longer mattered | 4132 | `disks-that-lie.md` |
| A learner could not outrun the writers | 8208; `edits` 4160, 10755 | `shards.md` |
| A founding made offline was moved behind its own backlog, which then waited for the group for ever | `edits` 3233, 3613, 5633, 11278 | |
| A flush onto a full disk stopped the node | `edits` 113, 184 | `disks-that-lie.md` |

Each stopped a shard, a node or an outbox. None gave a wrong answer. Seed numbers are those of the code at the time.

Three changes after a failure were to the simulator and not to the product:

- Its front answered "no majority", with a fixed delay, when the leader was busy. Clients then sent the same
  burst in the same order for ever, and its tail starved (`edits` 311, 329). The server holds such runs, and
  now the front does too.
- The ledger missed the entries that a machine applied in the millisecond that it was killed (`edits` 879).
- It excused a node that stopped with under 8 KiB free. It now excuses one whose write failed for lack of
  space, which is the limit that remains in the product.

**Checked independently,** by reading the changes:

- *The front* was wrong, and no assertion changed. But it now holds a run for ever, while the server gives up
  after 5 s, with a fixed delay. Starvation past that point is not simulated.
- *The ledger* was wrong, and now sees more.
- *The full disk's excuse is weaker than before.* It covers every stop for lack of space, so it would also excuse
  seeds 113 and 184 with their fixes taken out. Two stories were then added, in which a node must stay up while a
  checkpoint or a snapshot waits for space. The first fails with its fix taken out. The second covers a disk
  that is full before the fetch; nothing covers one that fills during it.
- Two more changes followed deliberate changes to the product, which have tests of their own. A node whose only
  copy is harmed may stop (`5635fe1`). The scrub is given two sound peers (`9205698`), so the wait for them is
  not simulated.

## The long runs

| Code | Workload | Seeds | Simulated time | Snapshots | Failed |
|---|---|---|---|---|---|
| `b001efd` | `commands` | 20,000 | 121 hours | 94,603 | 0 |
| `b001efd` | `edits` | 10,000 | 63 hours | 39,997 | 6, all in the table above |
| `7a539cc`, with those fixed | `commands` | 7,500 new | 46 hours | 36,024 | 0 |
| `7a539cc` | `edits` | 2,000 new, and those 6 | 13 hours | 8,109 | 0 |
| `ed8ceca` | `commands` | 20,000 new | 121 hours | 94,431 | 1 |
| `29b1c31`, with that fixed | `commands` | the same 20,000 | 121 hours | 94,441 | 0 |
| `29b1c31` | `edits` | 2,000 new | 13 hours | 8,187 | 0 |

The one failure, seed 107459, was a shard that stopped for good. A packet arrived three seconds late from a peer's earlier run, and held a
memory of this node that the peer had since lost in a power cut. The node took its sound disk for an old one, and with one real loss beside it
that made a majority. A packet from an earlier run than the one remembered is now ignored whole.

## Planted bugs

Each is a patch in `experiments/planted-bugs/`, whose `run` script applies it and runs the tests. The last
two columns count failing seeds. The fixed seeds are the same 100 and 24, so `cargo test` catches all fifteen.

| Bug | Stories that fail | `commands`, of 100 | `edits`, of 24 |
|---|---|---|---|
| A follower acknowledges before its sync | 1 | 1 | 1 |
| The log skips its sync | 4 | 72 | 19 |
| An empty disk keeps its identity, and votes | 6 | 15 | 3 |
| A copied folder keeps its vote | 2 | 0 | 0 |
| Peers' memory of an old disk is ignored | 2 | 0 | 0 |
| A vote is forgotten at a restart | 0 | 1 | 0 |
| Damage is cut off as a torn tail | 3 | 0 | 0 |
| A leader answers a read without a majority | 0 | 27 | 4 |
| Compaction passes the machine's flush | 0 | 35 | 9 |
| Resuming picks any log | 3 | 37 | 13 |
| Resuming ignores a lost majority | 1 | 0 | 0 |
| A snapshot's position is not saved first | 1 | 0 | 0 |
| The duplicate check is skipped | 0 | 0 | 24 |
| A retraction hides nothing | 0 | 0 | 24 |
| A view stays fresh for ever | 0 | 0 | 8 |

The snapshot bug survived at first. A crash in its window makes the node rebuild the shard under a new
identity, which is safe, and costs a vote for a while. We added a story that crashes at each step of an install.

Five bugs are caught by no random seed, and two by only one or two. Some of the five are covered by a second
defence, and one needs a loss that the random runs never cause. So the seeds do not replace the stories.
These workloads have no bodies, so "a body served after retraction" is for the tests on real processes.
`simulated-overloads.md` tells of the third workload.

## What a seed draws

A cluster of 1, 3, 4 or 5 nodes with 1, 3 or 5 replicas, and budgets so small that compaction and snapshots
happen every few seconds. In `edits`, each start of a node draws its budget of layers, from none to no limit. Then three rounds of faults, each followed by a calm in which all must recover.

| Of | Faults |
|---|---|
| A process | Kill, graceful stop, freeze, clock jumps both ways |
| A link | Loss, repeats, reordering, packets that are seconds late, one-way cuts, isolation, reconnection |
| A disk | Power cuts with torn writes, on one node or all; a failed write or sync at any step; stalls; slow syncs; no space |
| A folder | Emptied; away for a while and then back; without the trace beside its credentials; moved, on one node or all; replaced by an old copy; rolled back in place; a flipped bit, a cut or a missing file, also right after a power cut and in the last frame of the write-ahead log |
| A volume | `state/` or `wal/` is away for some starts, and comes back. In `commands`, any number of nodes are without `state/` at once. |
| A block | In `edits`, blocks go bad on any number of nodes, but no block on two. |
| The catalog | New groups; shards moved between nodes |

Only a minority loses data between two calms, since more than that needs the operator.

## Where each check is

| Check | File |
|---|---|
| Every node gets the same command at each index, with no gap, for ever | `cluster/oracle.rs` |
| A proposal is answered once, with its own outcome; a confirmed read misses nothing | `cluster/oracle.rs` |
| No step of a node's removes the last copy of a committed item | `cluster/copies.rs` |
| A node stops, or reports damage, only if its disk gave it cause | `cluster/faults.rs`, `cluster/process.rs` |
| A number holds one entry, an edit has one verdict, time falls only at a reset, and replicas' digests agree | `ledger.rs` |
| A view has no gap, never falls, and says "fresh" or "current" only when it is | `edits/home.rs` |
| At the end every edit has a verdict, views match replicas, and retracted posts show as such | `edits/mod.rs` |

The stories in `tests/stories/` drive the same cluster by hand, one named failure each.
