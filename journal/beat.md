# One beat, and deciding before the commit

## The problem

In calm, three nodes of two cores spent four cores on 2,900 verdicts a second. Consensus took 0.92 of a core, its log 0.36 and the journal of texts 0.11, for work whose floor is under 0.2.
Gates already sent on common [ticks](ticks.md), but every later stage acted on each message as it came. And an edit needed two rounds: one to commit its command, and one to agree on its results, each with a write of the log on every replica.

## What was built

- **The beat** (`node/beat.rs`). A leader waits for the gates that it has heard lately, and makes one command of each shard's live runs. A node then waits for the other leaders' commands and for its own decisions, and writes its log once.
  Each wait ends as soon as all have come, so a lone writer waits for nothing. Backlog, its votes and reads wait for the next beat, but only while live commands flow.
- **Rides.** A gate's texts and proposals leave in one packet. The journal's receipts go with Raft's acknowledgments, and reads with whatever is sent next.
- **Deciding early,** whose argument is below.
- **Ticks** are 4 ms on any number of cores, and 8 ms while any node uses over half of its cores. Nodes tell each other, since one node with short ticks would make all of them write.

## What each change gained

Each figure is one run. These had three nodes of one core and 2,250 live edits a second, on a machine whose load average was 35 to 110, so **only the counts are to be trusted.** Each row adds to the one above.

| For each edit | CPU, µs | Writes of the log | Syncs of the journal | Packets between nodes |
|---|---|---|---|---|
| Before, twice | 1,090; 1,071 | 0.77; 0.78 | 0.46; 0.47 | Not counted |
| The beat and rides | 1,090 | 0.54 | 0.50 | 2.4 |
| Deciding early | 1,019 | 0.42 | 0.45 | 2.2 |
| Ticks of 8 ms, and reads that wake nothing | 847 | 0.29 | 0.24 | 1.4 |

These are of `half-on-two-cores` on a machine that ran nothing else, before relays and gates were changed.

| | Before | The beat, and deciding early | The same, with ticks of 8 ms |
|---|---|---|---|
| Stolen in calm, % | 8 | 9 | 2 |
| The nodes' cores in calm | 3.98 | 3.97 | 3.33 |
| Of those: consensus; its log; the journal | 0.92; 0.36; 0.11 | 0.84; 0.32; 0.12 | 0.72; 0.20; 0.09 |
| Writes of the log a second, with only live edits | 2,246 | 1,056 | 717 |
| Verdicts a second in the storm's first 20 s | 12,200 | 15,900 | 19,300 |

These are of `worst-day` with one seed, and with the new gates in both. The second build also has that hour's cheaper encoding and sending, so only its consensus, log and journal are this page's alone.

| | Before | With all of the above |
|---|---|---|
| Stolen in calm, % | 4 | 4 |
| The nodes' cores in calm | 6.48 | 4.43 |
| Of those: consensus; its log; the journal | 1.51; 0.42; 0.23 | 0.94; 0.17; 0.10 |
| Writes of the log a second, in calm and in the storm | 2,389; 2,295 | 558; 566 |
| Verdicts a second in the storm's first 20 s | 30,100 | 50,000 |
| Hot group visible at p99, ms: calm; storm; after the kill | 105; 168; 146 | 83; 121; 116 |
| Saved at p99, ms: storm; after the kill | 113; 111 | 101; 97 |
| The slowest edit, ms | 459 | 403 |

Another run of nearly the same build had 5.0 cores, and 85, 122 and 139 ms.

## Backlog that rides: no gain shown

Backlog's gate sends between beats, in packets of its own. We [let a little of it wait](experiments/beat/) for the live gate's next packet. These are one run each of `half-on-two-cores`, with one seed and under 3% stolen.

| | Without | With |
|---|---|---|
| Packets between nodes a second: with a trickle of backlog; with only live edits | 5,421; 3,107 | 4,919; 3,625 |
| The nodes' cores in calm | 3.00 | 2.84 |
| Verdicts a second in the storm's first 20 s | 25,200 | 22,900 |
| The storm drained, s | 63.7 | 67.7 |

The second run also stopped holding a write for a live command that stands behind its shard's backlog. That was kept, and was not measured by itself.

## Wrong guesses

- **We expected the beat alone to remove most of the cost, and it removed none.** On full cores the threads already waited about a tick for their turn, and so batched by themselves. What is saved at 4 ms is spent on more rounds. The gain came with ticks of 8 ms, and one round is what makes those affordable.
- **Consensus costs by the shard, and not only by the beat.** A replica is looked at five or six times for each command and about as often for each read, at roughly 9 µs, mostly in cold memory. Its profile is flat.
- **The first early votes made the log grow faster,** and a follower in one story needed a snapshot. A job now holds only each key's last value, and a vote is not written again when its item is committed.
- **A rewind first told the cache of texts that the state was replaced,** so a deposed leader read its whole log again. A model that reviewed the change found that by reading. The cache now keeps what a restart keeps.

## The safety argument for deciding early

A replica now decides a command as soon as its leader's append brings it. It syncs the item and its vote for the results in one job, and sends the acknowledgment and the vote in one packet. The code is `consensus/replica/early.rs`.

Three things must stay true.

**A. Nothing is seen of a command before it is committed and a majority has the same results.**
An early command is known only to `Early` and to the machine's veil. The feed's index, the tally, reads, checkpoints, snapshots and tokens learn of it once it is committed and synced here, and it then looks to them like a command that was decided very quickly.
So everything that was proved of those parts still holds. Only commands are given early, so a checkpoint never stores one. The readers that may see unagreed results, which a recovery uses to compare copies, do not see early ones until `Task::Commit`.

**B. A machine's state follows from its own log.**
Each early command is remembered with its index and term. By Raft's log matching, if the log still has that term at that index, it has the same items up to there. If it does not, the machine is rewound: it goes back to its last checkpoint, as after a restart, and replays.
Until then the feed gives nothing more, so the replaced command is never shown, and nothing is built on it. The replica votes for items meanwhile, and answers no read until it shows as much as before. If its files fail it, it fetches a snapshot.

**C. No replica counts for two different results of one committed command.**
1. An early vote is sent only once it is synced, with its item's term.
2. It leaves the disk only if that item is replaced, if a later vote stands for it, or in the cases that void any vote (being outvoted, giving way, a new epoch).
3. When its item is known to be committed, it becomes the replica's last vote. If the machine has lost the state meanwhile, by a restart, a rewind or a snapshot, the replica abstains until it has the same results again. While it has such votes it decides nothing early.
4. So a second vote for the same item is possible only if the item was replaced here, and came back later. Raft allows that, for an item that was not committed in its own term.
   But an early vote is counted only by the leader that made the item, in that term, after it has committed the item. Every later leader then has the item, so the voter never replaces it.
   The votes that a leader holds for uncommitted items go with its lead.

A start takes a vote as proof of a commit only if it was cast for a committed command.

**What is weaker.** A majority used to have the commit of each saved edit on disk, as a by-product of its vote. Now it has the item and the vote, and learns of the commit with its next write, at most a heartbeat later, as in plain Raft.
That matters only if a majority of disks is lost or rolled back in that moment: the survivor then cannot tell its last item from an uncommitted one.

## How it was tested

- The simulator's oracle fails if an early command is shown, or is built on after it was replaced. 1,500 seeds of `commands`, 500 of `grown` and 200 of `edits` passed, with 116 rewinds between them.
- Those seeds rewind seldom, so one story cuts off the leader twelve times while one replica decides wrongly and others restart. Seeds 0 to 389 passed. Seed 14 first failed by [a fault of the story's](changed-tests.md#changed-with-deciding-early).
- Without the third point of C, `one_that_crashes_before_it_hears_of_a_commit_is_bound_by_its_early_vote` serves two logs.
- On real processes, a leader that was frozen three times under load rewound four shards, and every promise held.

## Designs that lost on paper

| Design | Why not |
|---|---|
| Leave votes unsynced | A power cut of all nodes is the likeliest way to make them all replay, and [that bug](bugs/second-vote-after-crash.md) would be back. |
| Let a vote ride on the next beat's write | It is safe and has one write in a beat, but every edit waits a whole beat more. |
| Only the leader decides early, and followers sync its hash as "this or nothing" | It still needs the rewind, and followers would vote a round trip later. |
| Undo a command in place, from what the veil keeps | The veil keeps only what readers see. A second way to change every row would be run only on deposed leaders, and so would rot. |
| Followers work out the commit themselves, from the leader's sync and their own | It saves one packet of four. But the leader alone knows which identities it has given up. |

## What is left

- **The target of a third of the CPU is not met.** Consensus, its log and the journal take about half of what they did. Sockets, applying and gates are now three quarters of a calm node.
- **A revision waits for two ticks,** one for its text and one for its command. Revisions are 6% of the hot group, so they set its p99. Sending their texts as they arrive would take a tick off, for more syncs of the journal.
- **Each confirmed read is a round of its own shard,** and there are 800 to 2,700 a second. An append's acknowledgments could confirm them.
- **The share of cores at which ticks double is a guess.** In one run of `hot-group` the nodes used 3.7 of six cores, mostly to send to readers, and so had ticks of 8 ms.
  Saved took 10.7 ms at the median and 21.7 at p99, against a limit of 10, and visible 27.1 at p99. That is no better than [with two rounds](bugs/second-vote-after-crash.md). It has not been run with ticks of 4 ms.
- A job still has two syncs, for [the mark](bugs/last-frame-flip.md).
- The slowest edit across the kill took 335 to 459 ms in the last six runs of `worst-day` that we read. We changed nothing for it, and did not trace it. The survivors make 4,400 handshakes in that second.
