# Entries of an old epoch passed for the new one's

- **Found by** a model testing recovery on real processes (`recover-forks-group`, `recover-splits-views`, `old-disk-after-recover`).
- **How it showed.** After `recover`, a group had two logs in one epoch, both fresh. Old disks that came back cost 11 of 30 posts saved since.
- **Cause.** The recovery took the term after the highest that it could see, which the lost majority had already used. Raft takes an equal index and term for
  an equal history. A leader also confirmed reads for any node, by an index alone.
- **Fix.** A term's upper 32 bits are its epoch, and a recovered shard goes on in the new epoch's first term. A replica takes a term of a later epoch only if it
  is empty, or if the recovery found its committed items in the log that goes on. Any other copy gives up its identity and is set aside. The catalog notes the epoch in
  which each shard was recovered, and a replica that is out of step with that neither answers nor votes. Checkpoints store their epoch. A leader confirms reads only for its
  members, in its term. Nodes compare their catalogs, as they do other shards.
- **Why not a field of its own.** The plan was for one, on the ground that the epoch does not fit in a term. It does: epochs have 32 bits, and terms are stored and sent
  in 64 and kept below 2^62, which leaves 2^30 elections for each shard and epoch. Older logs read as epoch 0, and `raft` only ever adds 1 to a term. A separate field
  would have needed a new form for every saved position and message, and would have left Raft's own log matching blind to it.
- **Tests.** `disks_from_before_a_recovery_are_never_spliced_into_the_new_log` in the simulator, `a_checkpoint_of_a_later_epoch_outranks_a_longer_log_of_an_earlier_one`
  and
  `a_catalog_that_differs_from_the_majoritys_is_fetched_again` on real nodes, and `faults/recovery.rs`, whose three seeds all fail on the build before.
- **Cost.** A node that missed a recovery copies the recovered shards again, even if its log was a part of the new one. In a recovered or restored cluster, an emptied node
  joins no such shard until it has the catalog.
- **Wrong guess.** Setting a copy aside at first kept its identity. The new log begins with old memberships in which that identity votes, so two such nodes could have elected each other.
- **Left.** Old disks that make a majority, and are cut off from every other
  node, go on in their old epoch until they meet one.
