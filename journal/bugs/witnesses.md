# A node forgot, and its witnesses were not heard or not believed

- **Found by** a model testing the replicated log on real processes (`rollback-far-witness`, `rollback-64-restarts`, `copy-from-when-alone`,
  `first-image-founds-again`, `disks-brought-back`, `rollback-in-place`).

| How it showed | Cause | Fix |
|---|---|---|
| A disk that was rolled back in place outvoted a saved post, though its witness was up, 300 ms away. | A node waited only 500 ms for its peers. | It waits 3 s for those that it remembers. |
| The same, after 70 restarts. | A point before the 64 remembered runs counted as not forgotten. | It counts as forgotten. Runs that a peer may still remember are kept beside the 64, so a sound disk is not condemned. |
| An image from when the node was alone gave number 3 again, or founded a second host under the same key. | It knew no peer, so it waited for none. | The trace, below. Without one, a node that has heard from nobody waits 500 ms, and a second founding stops as soon as a peer of the first is heard. |
| After one start on empty mount points, the real disks were taken for old. | Peers remembered the empty run in place of the real one. | A run is a guest, and is not remembered, until it votes or acknowledges. |
| A rollback outvoted a saved post while its witness was down. | Nothing in reach knew better. | The trace. |

**The trace** is the file `last-run` beside the credentials. It is written after every job, before anything is acknowledged, and synced when a run first votes or
acknowledges. A folder that lacks its job is old. It also keeps where the node's last four folders were left off, so a real disk that returns still counts
though its stand-in has taken part in other shards. It holds no peers, since any folder that they would condemn lacks the last job anyway.

**Tests.** The simulator's `forgetting.rs` has a story for each row, with three replicas and five. Its seeds now take disks away and bring them back, and lose traces.
The older stories of forgetting lose the trace, so that they still test the peers.

**Cost.** One unsynced write for each job, and three syncs for each start. A node that starts while a peer is down waits 3 s, not 0.5 s, before it votes or answers.
A node with no peers waits 0.5 s, where it did not wait. A single node that is put back from an old copy now stops until `recover`.

## What is impossible

Let A and B save an edit while C is down. Then A goes down, and all of B's storage, the credentials included, goes back in place to before the edit. B and C start.
Now take a second history, in which B was down from the moment of the image, no edit was made, and A then died for good. In both, B and C hold the same bytes and hear
the same packets, so they must act alike. In the second they are a majority that kept its disks, and are promised to go on. So they go on in the first too.

Only something that did not go back can tell the two apart. That is the trace if it is on another volume, then A when it returns, and a client that holds a signed number.
No other witness helps. A clock shows only that time has passed, which it has in both histories. A lease or a wait for A stops the second history for good. Another file, counter or fingerprint on B goes back with the rest.
A store outside the nodes is one more node that may be down. Having every edit wait for all three replicas would make C a witness, but then one dead node stops all writes. This is the README's known issue about
data and credentials that go back together. When A returns, the shard halts, and [`recover` asks](../own-folders.md) before it gives up A's history.
The trace is weaker after a power cut, when it may lack the last half minute or so.

One more case is left. An image of a node's whole machine from when it was alone, put back in place while its peers are out of reach for over 500 ms, is a cluster of one
that restarts, and may give numbers again. It leads in the same terms as the real one did, so Raft cannot see the fork. Once a peer is heard, such a replica is therefore
set aside and rebuilt, unless the node restarts before a leader's next heartbeat. Only a client's proof then tells of the edits that it saved alone.

## What the simulator corrected

A leader spoke only to a node's newest identity. If a guest had been added as a learner, and the real disk came back as the voter, that was never caught up, and a
swap which needed it hung (`edits` seed 3). The leader now speaks to the member that the node says it is.
