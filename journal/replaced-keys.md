# When a replaced key counts

## The problem

[Proof keys](proof-keys.md) let a true proof outlast the replacement of its key. But any node that has linked holds those keys, and `remove` spared them for ever. A thief who had run a node
could forge any edit after any later restore, even one from a backup that was taken years after his removal. Only a flag shut him out, so the default was unsafe. A review found it, and wrote the failing test.

## The options

None of the losers was built.

| Option | A disaster that stays after the removal | One that goes back before it |
|---|---|---|
| Void the keys by default again | Safe | Rejects saved posts, after every routine replacement |
| Always ask at the replacement | Unsafe if the thief went unnoticed | Right, if the operator knows |
| Drop the keys below the backup's serial | Safe for a restore, but says nothing of a recovery | Rejects saved posts of a shard that was given up, or that an earlier disaster took |
| Write the replacement into each shard's log | Safe | Still needs the question. It is also a new command and a new row in every shard, and a look-up in admission, on a node that may not hold the shard. |
| **Note how far each shard had come, and compare at the disaster (chosen)** | Safe, whatever the operator says | Asks |

So the rule is that **a replaced key proves nothing, unless a disaster may have taken what it proved and the operator has said that no thief has it.** The question is put at whichever comes second, the
disaster or the replacement. The note is on the operator's side, and losing it costs only a question. The answer is an order, so it is in every book and backup, and a second disaster asks nothing again. "Stolen" outranks "safe".

A fact in each shard's log would be finer: a wrong "safe" would open only the shards that fell short. But a backup from before a removal is short in every shard that has had an edit.

## What was harder than expected

- **The note cannot travel in the new key's file.** It has to be taken after the nodes have stopped signing with the old key, and by then the file has gone out.
- **A recovery keeps the key.** So the key in use may have proved lost edits, and the first replacement afterwards has to ask, however late it comes. Nothing shows that the last absent member is back.
  After a restore, `remove` need not ask, since no node of the new cluster has had the old keys.
- **The node that runs a recovery may have missed the replacement,** and so has no list of what it spared. The questions come from the united books of orders, and not from that list.
- **A log's length does not show what it holds.** A review saw that a deposed leader's uncommitted tail could reach past the note. So the note has each shard's term too. Going by the commit index alone would ask needlessly whenever that lags.
- **A thief need not lie about erasing.** We had thought of a stolen disk, whose node is away. But he can copy the keys from a running node, and let it leave in good order. `remove` then replaced nothing. It now always replaces the key,
  at the price that every client connects again and renews its proofs. The admin token still stays in that case, since a new one stops `follow` and the monitors.

## What is left

- After a disaster that goes back before a thief's removal, his forgeries and the true proofs of that time have the same bytes. The lost edits of that time are checked as new ones.
- A plain `replace-key`, and then a restore of an older backup, used to need no flag. The command now asks.
- A node that returns from an absence signs with the old key until a peer has given it the new one. Such a proof is past the note. It matters only if its owner leaves before renewing it, and the disaster goes back to just between the two.
  It has the same bytes as the removed thief's forgery, which must not count. A form of the first of these cures [was built later](bugs/returning-node-signs-with-old-key.md):

  | Cure | Its drawback |
  |---|---|
  | Take no note if a node was away, so that every later disaster asks | It is three lines, but the thief is then back after a wrong "safe", however new the backup. |
  | Sign no proof until the node has compared keys with a peer | A run that waited through a partition is saved as the link opens. Its owner would leave with no proof, and lose the same edit. |
  | Propose and forward nothing on a link until its ends have compared keys | This would close it. But a key is handed over only once the catalog is confirmed, so it puts the catalog into the way of every edit after a failover. |

## What a review found

Each of the first three has a test that failed.

| What the operator did | What happened | Now |
|---|---|---|
| Called a key safe, learnt of a thief, and restored with `--replaced-keys stolen` | The flag only answered open questions. It was ignored in silence, and his forgery was saved. | It voids every replaced key, as it does with `remove`. That includes keys from before his time. |
| Removed a running node with `--no-wait`, even with `stolen` | The command succeeded, and no key was ever replaced. | `--no-wait` needs `--keep-secrets`. |
| Upgraded, skipped `replace-key`, and removed a node in good order | An earlier release's key signs every proof itself, so all became void, and `safe` could not undo that. Such a removal used to keep the key. | That key is spared if the node has erased it and none is away. A disaster still asks. |
| Removed a node with `--keep-secrets`, which left too few shares | The new deal counted as the answer "safe", which nobody had given. | It asks as any removal does. |

These are left, and were only read:

- A `remove` that is interrupted while the node is emptied replaces no key until it is run again.
- A recovery compares the note with a log's last index. A deposed leader's uncommitted tail can pass for the edits that it lacks, if that is longer than all that its shard has saved since.
  Those edits are then checked as new ones.
