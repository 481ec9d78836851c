# Open: a node that is low on disk sends texts to a shard's former replicas

- **Found by** a model testing the fix of [move-drops-late-text](move-drops-late-text.md). 8ead677 has it too.
- **How it shows.** A node has 200 MiB free, and shards move between other nodes. With one replica, 5 of 8 posts through that node were saved, but their texts were on no disk. With three, each move costs such texts one copy.
- **Cause,** by reading. That node's catalog stands still. It finds the leader for a run, but sends the texts to the nodes that its catalog names.
- **Not fixed, and not tried,** for lack of time. It could send them to the leader too, which would pass them on, or it could turn writers away.
- **Test.** The story of the same name, as an expected failure.
