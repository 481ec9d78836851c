# A drain put the only copy of a shard on a folder that stood in for a missing disk

- **Found by** a model testing the operator's tools (`drain-fills-stand-in`).
- **How it showed.** With one replica, a node ran on an empty folder and its shards were given up. Another node was drained onto it. When the real disk was put back, a sound shard was left in the other folder.
- **Cause.** Only evening out avoided such a node. Repairs chose it.
- **Fix.** Both ask one function, and a repair takes such a node only if no other can have the shard.
- **Test.** `moves::a_node_whose_disk_may_return_is_given_no_only_copy`.
- **Left.** If it is the last node that serves, it gets the shards. Refusing would block the drain for good when the disk is really gone.
