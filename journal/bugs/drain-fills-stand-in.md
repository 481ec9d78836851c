# A drain put the only copy of a shard on a folder that stood in for a missing disk

- **Found by** a model testing the operator's tools (`drain-fills-stand-in`).
- **How it showed.** With one replica, a node ran on an empty folder and its shards were given up. Another node was drained onto it. When the real disk was put back, a sound shard was left in the other folder.
- **Cause.** Only evening out avoided such a node. Repairs chose it.
- **Fix.** Both ask one function, and a repair takes such a node only if no other can have the shard.
- **Test.** `moves::a_node_whose_disk_may_return_is_given_no_only_copy`.

That left the case in which it is the last node that serves, or its shards have not been given up yet. The catalog alone cannot tell such a node from one that was only handed a
lost shard's placement, so refusing by it would have blocked sound clusters. A node now says whether its trace knows of another folder. With one replica it then takes no shard
while one of its own has no leader. The test is `giving_up::a_drain_puts_no_shard_on_a_folder_*`.

- **Cost.** If the disk is really gone, the operator must remove that node and join it anew before it takes shards.
