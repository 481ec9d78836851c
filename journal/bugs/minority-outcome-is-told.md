# A replica told of outcomes that no majority had reached

**Found by** a model testing the core on real processes, with the two forks [waiting-edit-forks-replicas](waiting-edit-forks-replicas.md) and
[upgrade-forks-a-node-that-was-down](upgrade-forks-a-node-that-was-down.md). The leader said `saved`, was outvoted at the next comparison of checkpoints, and the edit lost its number.
With the third node away, two replicas that had diverged went on confirming, for up to 1,183 edits.

**The cause:** Raft agrees on commands, and not on what comes of them. Each replica served its own results at once, and they were compared only every 5 seconds.

**The fix** is one rule: the machine hides a command's results until consensus has it show them.

- Each replica keeps a running hash of all answers and entries, which is stored with each checkpoint. After applying, it sends that *mark* to its leader, and the leader sends its own to all.
  An index is agreed once a majority has the same mark there (`consensus/replica/tally.rs`).
- A command changes memory in place, so it first keeps what it overwrites, and readers see that (`state/veil.rs`). Verdicts, frames, confirmed reads and checkpoints wait.
- A replica that differs from an agreed mark is rebuilt. With no majority either way the shard waits, and the log, `cluster status`, `/ready` and a metric say so.
- The last agreed mark is stored. A replica that cannot reach it again after a restart counts for no majority, so two that replay wrongly cannot outvote what was told.
- A replica that is too far behind for anyone to remember its marks stores its results unchecked. It answers nothing, even after a restart, until a later mark bears them out.

**Tests:** the simulator's `stories/agreement.rs` bends the decisions of a leader, a follower, a replica that is far behind, and two or all three after a restart.
It reads every machine at every step, and checks each verdict, frame and view against one log.

**Cost:** a leader's answer waits for one more round trip, in which a follower hears of the commit, applies it and reports. Each command hashes its entries once more, and copies each page that it changes, but for timelines.
A shard now needs a majority that can apply, and not only one that can write its log.

`hearth-load run workloads/hot-group.toml --seed 11`, alternately with the commit before, on a quiet machine of 32 cores with two for each node. Times are in ms.

| | Before (9d081f8b) | After (81561c09) |
|---|---|---|
| Saved, p50 | 8.10, 7.76, 8.66 | 9.12, 8.99, 8.89 |
| Saved, p99 | 17.02, 14.87, 17.36 | 17.65, 16.45, 17.62 |
| Visible, p50 | 10.98, 10.79, 11.30 | 11.77, 11.58, 11.61 |
| Visible, p99 | 21.90, 18.56, 20.77 | 20.91, 19.26, 22.38 |
| The nodes' CPU, s | 157.2, 154.5, 158.2 | 159.2, 159.6, 156.8 |

**A wrong guess:** that a replica need go on unchecked only towards a mark that a peer knows to be agreed. After a power cut, two replicas stood on either side of a checkpoint,
neither knew of such a mark, and the third had an empty disk. They waited for ever, in 2 of 300 seeds. A replica now goes on whenever a peer has forgotten its mark.
An unchecked state is given out as a snapshot once too few other states are left for any majority. That first missed a voter with an empty disk, which cannot ask yet (`grown` seed 770198).

**What is left.**

- The mark at first [covered no pages](wrong-pages-are-served.md), and [reached the disk late](second-vote-after-crash.md). Both are fixed.
- The catalog gives no verdicts, and is compared only by its checkpoints. [An attempt to change that](../experiments/catalog-agreement/README.md) failed.
