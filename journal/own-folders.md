# A node's own folder, and what a recovery asks

## The problem

Five bugs were one kind: a node or a recovery went on from a folder that was not the one which the saved edits were in, and said nothing. Models found them while testing the operator's tools.

| Story | How it showed | The fix at the time |
|---|---|---|
| `swapped-volumes-stay-down` | Two nodes started on each other's folders and took them over. Put back, their shards stayed down until `recover`. | Refuse another's folder, unless it is a copy or the node has no `last-run` |
| `mixed-up-copies` | The same with copies, which that exception let through | |
| `drain-fills-stand-in` | With one replica, a node ran without its volume, and a drain put a sound shard into the empty folder. The volume's return hid it. | The node said whether its trace knew of another folder, and took nothing while one of its shards had no leader. |
| `recover-fills-stand-in` | A recovery began the node's empty shards in that folder, and new groups went there. | A node that has nothing of a lost shard *with groups* may be standing in. |
| `groupless-stand-in-loses-groups` | The same for a node with no group yet: 2 of 7 groups were gone. | |

Each fix guessed from circumstances whether a folder was the real one, and each guess had a case in which the circumstance was absent. Counting shards with no groups too was tried and undone:
once those had gone elsewhere the node lacked nothing, so it was given others.

## The rule

A folder gets a random name at its first start, and the catalog records each node's. No only copy is put into any other folder, by the steward or by a recovery. Another node's folder is always refused.

- A node claims its folder once all its shards answer there. A node with no record counts as a stand-in, so an upgrade or a join needs no special step.
- With three replicas a refilled folder replaces the record by itself, since the old disk's return then costs one copy of three.
- With one replica only `hearth cluster adopt` replaces it. Nothing but the operator can know that a volume will not return. Before, they had to remove the node and join it anew.

This replaced the trace's `has_left_a_folder`, the steward's two guesses and the recovery's one.

| Option | Why not |
|---|---|
| `recover` refuses while any node stands in | A lost disk is the usual reason for a recovery, so every one would need another flag. Beginning the empty shards elsewhere loses nothing. |
| Refuse every copy from before a shard's last recovery | It would refuse the only copy that is left after a second disaster. |
| Keep the name in `last-run` | It is lost with the machine, and a recovery must judge all nodes by one record. |

**A wrong guess.** The claim first waited for the node's copy of the catalog to *answer*. Only voters ever do, so with one replica two nodes of three never claimed. It now waits until that copy has caught up.

**Cost.** One command of the catalog for each node and disk. A node can no longer be seeded with a copy of a peer's folder.

## A recovery names what it would give up

| It asks about | How it knows | The answer |
|---|---|---|
| A node that is away | Any node's record, and now the authority's note of the numbers that it has given. `token` fails if it cannot write that note, where it only warned. | `--without N` |
| Each fork | Terms, stored contradictions, and now the groups' roots | `--without` one side |
| Each group that the best copy lacks | Every running node's catalog and copies | `--without-groups` |
| A backup that has more | A following backup tells the nodes at each look. `backup` writes a note beside the orders. | `--without-backup` |

The catalog is the wrong place for a backup's reach: the survivor that lacks the edits has missed that entry too.

**Forks.** The plan once compared copies only by their committed index, and so chose the longer side of a fork, though it had grown on an old image. Terms then showed most forks, but not where compaction or a lost
write-ahead log had taken them, and an image that was taken at a stop leads in the very terms of the real log. Groups' logs are never compacted, so each copy now gives each group's number and root, and the
others check those against their own logs. The roots are read before the commit indexes, so a shard that is still moving shows no false fork. A root that would take over 65,536 entries to compute is judged by
the last entry alone. The checks by terms stay, since they also cover the catalog and logs that have lost their state.

The first version waited until each copy had applied all that it had committed. A survivor with a full disk never does, so it would have blocked every recovery. Such a copy now counts as a rival only if each lacks something of the other.

No rule that picks a side is free of loss: the old image may have served for a month. The plan used to choose by itself if the shorter side was on an old disk. That dropped saved edits in silence, so it now always asks.

**Tests.** `naming.rs` on real nodes, `restoring::a_recovery_asks_before_it_goes_on_from_less_than_a_backup_has`, and the simulator's `forks.rs` and `a_node_goes_on_from_no_other_nodes_folder_or_copy_of_one`.

**What fresh seeds found.** Nothing in 1,500 each of `commands` and `grown`, or in 600 of `edits`. Seed 5371 of the random disasters reported a fork that was the oracle's own. An old disk replayed its
given-up log from exactly the index at which the new one ended, and the oracle took that for the new history. No log of an earlier epoch may now extend it.
Seeds 5961 and 6040 found a real hang. No running node was on its recorded folder, so an empty shard had no safe place to begin again, and never did. With more than one replica it now begins where it was.

**Left.** A group whose founding was placed but never saved is named too, as is the number of a token that was never used. If the best copy is a log that has lost its state, its groups cannot be listed. At first none was named then. Now every group that no state has is, since a needless question costs less than a silent loss.

## Defaults that only warned

**`last-run`.** A failed write was logged once, and the node went on with no witness. It now stops the node, as any failed write does. `init` and the package also put the file on the data's volume, where a rollback takes
both. Moving the credentials would have changed every layout, and `/run` is emptied by the reboot that a rollback usually needs. So a second file is kept in the user's state folder if that is on another volume, and
the newer one counts. A machine with one volume has no such place, which is [the case that cannot be fixed](bugs/witnesses.md#what-is-impossible).

**`remove`** left the signing key and the admin token valid. Replacing both at every removal was the simplest rule, but a new key makes every client reconnect, and a new token stops a remote backup until it is given that.
So a node that runs erases both, as it does its bodies, and they are replaced only if it was away. The token travels with the key, so it reaches nodes that are down. The replacement is an order, so a restore keeps it.
For 30 days after a disaster `remove` at first replaced only the token, and warned: dead nodes are usually removed just then, and a new key would void the proofs of every member who has yet to return.
That left a stolen key valid by default. We then asked whether vouching lets the key always be replaced, and it does not. A vouched post is checked as a new one, so it is lost if its author was banned or its channel closed since.
To accept it unchecked would let a banned member who holds the stolen key post at will, with the same bytes. Only the operator knows where the disk is, so the command now refuses until they have chosen.

A review found that argument true only of our design, in which all nodes share one key and a proof has one signature. With a key for each node and two signatures on a proof, one stolen disk would void no proof.
Neither that nor a key that is renewed and erased as time passes has been built or timed.

**A wrong guess about the token.** It first had no version of its own, and the authority's copy of the key left it out. A review replaced both while node 1 was down, and recovered from node 1 alone. `recover` gave it the newest key,
so it never asked for more, and took the stolen token for good. A token now has its own date and the newer one wins, whatever the key. The date begins with the key's serial, so a thief cannot post one that nothing outranks.
`remove --no-wait` had also skipped the replacement without a word. Both are tested in `removing.rs`.

**A wrong guess about trials.** A restore was real unasked if all its addresses were the old cluster's, "since that cannot then be running". It can: a rehearsal on the machine of one node of three was taken for real,
and a member who visited it stopped their group on the other two. It must now take the places of most serving nodes. That still took a rehearsal in a cloned private network for real, so it holds only on loopback.
Always asking would delete about 100 lines, but it breaks every test that restores in place on one machine.
Personal servers of all three releases were taken to a `--trial` and back, and none stopped anything on the real host.

## Two cases that stay

Both were read through, and neither is a loss or a wrong answer. A founding that was sent to a shard as it died stays pending, which is true, since the dead disk may have saved it.
A post that is withdrawn while it waits for a bad block only gets its verdict late.
