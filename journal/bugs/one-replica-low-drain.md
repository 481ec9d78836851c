# With one replica, a node that is low on disk could not be drained

- **Found by** a model testing the fix that lets such a node be drained.
- **How it showed.** Of three nodes with one replica, one had 200 MiB free. `drain` had not ended after 90 s, and that node's groups took no writes meanwhile.
- **Cause.** That node leads its shards, and must itself add their new replicas. Its copy of the catalog took no commands, so it never heard of the move.
- **Fix.** What empties a node may use the disk's reserve, down to a sixteenth of it. That is the catalog, with its checkpoints and snapshots.
- **That was not enough,** though the story passed. The simulator's test writes as soon as the lead has moved. That command landed before the item that ends the swap, the old replica refused it, and the swap needed its vote for good.
  So a replica that is being swapped out may use the reserve too. The leader's backlog bounds how much it takes.
- **Test.** `catalog::the_only_copies_leave_a_node_that_is_low_on_disk`, in the simulator.
