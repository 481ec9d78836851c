# A post that needs a block which no node has stops its whole shard

- **Found by:** a model testing backups, which saw it once. The story repeats it.
- **How it shows:** The block with a group's newest posts is bad on all three nodes. The shard's other groups go on, until somebody posts to that group. All three replicas then stop the shard, and its other groups save nothing.
  `recover` does not resume it, and `backup` fails. The files stay as they are. What is left is to restore a backup, or to give the shard up.
- **Cause:** A command is committed before it is applied. A post needs its channel's last page, which is made from that block. No replica can apply the command, and none may skip it, since a replica that has the block would give the edit a number.
- **Not fixed.** Two ways were thought through, and neither was built.
  The leader could refuse all edits of a group with a hole. But such a group works today unless an edit needs the very block, and it would lose its retractions. Nor would that help before the damage is noticed.
  Or the replicas could agree, in the log, to pass over a command that none of them can apply. That is the whole fix, but it needs a new kind of item, and proof that no replica that is away has applied the command.
- **Test:** the story of the same name, an expected failure.
