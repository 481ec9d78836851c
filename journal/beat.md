# One beat, and deciding before the commit

## The problem

In calm, three nodes of two cores spent four cores on 2,900 verdicts a second. Consensus took 0.92 of a core, its log 0.36 and the journal of texts 0.11, for work whose floor is under 0.2.
Gates already sent on common [ticks](ticks.md), but every later stage acted on each message as it came. And an edit needed two rounds: one to commit its command, and one to agree on its results, each with a write of the log on every replica.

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

## Designs that lost on paper

| Design | Why not |
|---|---|
| Leave votes unsynced | A power cut of all nodes is the likeliest way to make them all replay, and [that bug](bugs/second-vote-after-crash.md) would be back. |
| Let a vote ride on the next beat's write | It is safe and has one write in a beat, but every edit waits a whole beat more. |
| Only the leader decides early, and followers sync its hash as "this or nothing" | It still needs the rewind, and followers would vote a round trip later. |
| Undo a command in place, from what the veil keeps | The veil keeps only what readers see. A second way to change every row would be run only on deposed leaders, and so would rot. |
| Followers work out the commit themselves, from the leader's sync and their own | It saves one packet of four. But the leader alone knows which identities it has given up. |
