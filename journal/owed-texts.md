# The owner's debt

## The problem

A verdict is about the log, and the text travels beside it, unsynced. When all nodes crashed 50 ms after `saved`, three of three texts were on no disk, and their owner stayed
connected for 30 s without being asked. The load tool's power cuts left 444 of 1,161 saved texts on no replica at 981eb36. Replicas cannot mend what none of them has.

The personal server did offer texts again, but only on events that it had seen: a new epoch, a jump of its view, a meeting with a carrier. Each had been added after a bug.

## The rule

A cacheable text is owed from when it is written until the host says that a majority has it on disk, or that it is needless. The row is written in the edit's own transaction, so it
does not matter who delivers the edit, or whether the verdict is heard before a crash. The carrier's own rule is deleted. The upgrade lists all earlier posts once, which also brings
back what earlier releases lost. With this and the replicas' mending, two runs of those power cuts left all 1,143 and all 1,200 texts on every replica.

## How the host says so

The call that is chosen here proved dear in a storm. Most texts are now [paid without it](paid-texts.md).

96,000 servers are connected, and a storm brings 2.4 million edits. Only the last option was built.

| Option | Why not |
|---|---|
| Sync the text before the verdict | A second sync on every write, and a carrier may not have the text. |
| The existing offer, `getBodies` for one's own posts | For each text it reads the state and the disk, sends it to every replica and back to its owner, and syncs. It remains for hosts of earlier releases. |
| A window for each group, pushed with frames | Cheapest for a follower. But a former member gets no frames, the holes need a list of their own, and the word would rest on the sweepers' marks and not on the disks. |
| The host asks the owners of its holes | It must know where each owner is connected, and the owner never learns when it may leave, so `flush` has nothing to wait for. |
| **`keepTexts`** | |

`keepTexts` names edits and their numbers. Each replica looks in its index, which since [fair eviction](fair-eviction.md) has the number of the entry that a body came with. So the usual
answer reads no post's state and no disk, and moves no text. A server that owes nothing sends nothing. One that does waits 5 to 10 s, so that one call covers a burst, and the periodic
sync has already happened. A question about an unsynced text waits 100 ms and then syncs, so `flush` is quick and many callers share a sync.

My first design had two calls: one to ask, and the old offer to pay. Then the personal server and the load tool would each have had to pace and order both. Now the host takes in what
it lacks during the call, up to 32 KiB, and ends its answer there. A client only repeats the call. The library's `Client::owe` does that from memory. The personal server keeps its own
rounds, since its list is on disk and must wait for seals and epochs.

## Details that matter

- The list had a row for each post. A revision that is written while the call for the first version is under way would have been struck off with it. Each edit now has its own row.
- A post used to leave the list after 100 offers in vain, since the server could not tell a hidden post from a lost text. `needless` tells them apart, and `owed` is never given up.
- The upload of a hidden post's files was tried for ever, which nobody noticed until `flush` waited for it. It now ends on `needless` too.
- A replica that has evicted a text counts towards the majority. Otherwise owners would refill a full cache without end.
- `cluster blank` counted one replica's cache: after a rolling restart it said that 40 of 120 texts were missing, while a newcomer read all 120. It now puts the same question to the others.
- `flush` at first only hurried the server's one round, which takes every member and group in turn. Beside [a hundred busy members](experiments/cache/shared-flush.py) it took 9, 21 and 17 s in a debug build, where
  it usually waits 5. It now makes rounds for its own member alone, and took 0.7, 0.3 and 0.1 s.
- After an upgrade from 981eb36, a server with 6,000 short posts needed 13.5 s to check them, through a relay and with one node dead. Old records have no label, so they go 64 to a call.
