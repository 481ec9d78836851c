# Disks that lie

## The problem

Raft is safe only if a replica remembers its votes and acknowledgments. A and B hold an edit, C lags, A is
unreachable, and B comes back empty or old: B and C then elect a leader without the edit, and give its number
to another. Jepsen found losses of this kind in NATS from file damage on a minority. Our own stories show it
as soon as the guard is removed (`simulator.md`). The node must cope on its usual command.

## The options

We weighed these by argument and built only the last.

| Option | Why not |
|---|---|
| Refuse to start, and wait for an operator | Does nothing for an old disk, which looks sound |
| Keep the identity, and abstain until caught up | The node cannot know in which terms it voted, and the leader still counts what it acknowledged |
| Repair single damaged entries from peers | Covers flipped bits, but not empty or old disks, so a second mechanism is needed anyway |
| **A new identity, swapped in by joint consensus** | One path for every case, and plain Raft at each step |

The price is that three replicas with one in doubt have no spare until the swap is done. A replica that is
merely in doubt keeps its log and state, so that takes a few round trips and no snapshot.

## Telling that a disk is old

1. **It is a copy:** the mark's inode and birth time are not those written in it.
2. **A peer remembers more.** Every packet carries how far the sender has synced and how far it saw the
   receiver get, so there is no handshake to get around, and loss or reordering changes nothing. A plain
   counter was our first idea, but a rolled-back node that runs alone for a while passes the remembered
   count. So each start is a run with a random nonce, and a peer keeps its memory until the new run has
   echoed it.
3. **The leader holds an acknowledgment that the log lacks.** The second check comes first in practice. This
   one stays, because `raft` would panic there.

A rollback in place with no reachable witness cannot be told from a restart. `bugs/witnesses.md` narrows that.

## When a majority is in doubt

All folders moved means all identities given up, and no majority to swap anyone in. The shard then waits for
all its nodes, and the most advanced log leads by a unanimous vote. That is safe only if those *known* to have
lost data are a minority; otherwise it stops until the operator starts an epoch. Such shards resume only after
every one of their nodes has the new epoch, so that no number is signed twice under the old one. The epoch is
the time in seconds, because a restored catalog could count to a number that readers have already seen.

A restored backup of all nodes is the same as moved folders, to the nodes, which now wait for the operator's word (`bugs/copies.md`). At first they went on. Only a reader knows better, so
readers show their newest signed header on reconnecting, and a group that lacks it is halted. That is a net
with holes: writes that arrive first can pass the reader's number, and relays do not pass headers on.

Founding is the same swap loop: one node starts as the only voter, takes no commands, and gathers the rest.

## What the simulator corrected

- A flag for "has lost data" could not say which identity had lost it. We replaced it, before the first large
  run, with the list of former identities whose data a replica still holds.
- That list was capped at 16. A folder that was moved more often than that before it could rejoin counted as
  lost. It now keeps every identity that the log still names.
- Resuming copied the placement from the membership in effect, which is empty if the commit index was never
  saved. With the cap, this failed 44 of the first 1,500 seeds.
- Resuming demanded a surviving majority in every membership that might be in effect, so losing the founder
  just after founding stopped the shard for good (seed 4132). The newest in the most advanced log is enough.

## Full disks

Under 256 MiB free a node passes on its shards and takes no commands. A job that does not fit is handed back
and tried again. Under 128 MiB checkpoints wait too: the simulator showed that a flush which meets a full disk
stops the node (`edits` seed 113). That can still happen if the disk fills while a flush or a snapshot is being
written. Nothing is lost, but the node must be started again.
