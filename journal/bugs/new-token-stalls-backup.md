# Removing a dead node stalled the following backup

- **Found by:** a model reading the project's own records.
- **How it showed:** `remove` of a node that cannot confirm its erasing replaces the admin token. `cluster follow` was refused until the operator had copied the new one, just after a failure.
- **Cause:** The backup had no secret of its own, and the dead node's disk has the one that it showed.
- **Fix:** A backup makes a pass from its token and a secret in its folder, and reports the pass's hash. Nodes remember a hash only if it came while every node was heard. `remove` notes those before it begins,
  and the new token admits them to a backup's three requests. A removal with `--replaced-keys stolen` admits none, and neither does `replace-key --with-token`.
- **Test:** `it_goes_on_after_a_dead_node_is_removed_and_one_that_began_after_the_death_does_not`.
- **Cost:** Someone who copied the token while every node ran, and has been following since, is shut out only by one of those two commands.
- **What was guessed wrong:** That a thief could enrol just as the backup does. The thief of a dead node's disk can do so only after the death.
- **A gap in that fix:** The hashes were only in memory, so the backup still stalled if every node had restarted since the death. Each node now keeps them in its data folder, and the test restarts all nodes before the removal.
- **Left:** A backup that began after the death needs the new token, since it has shown nothing that a thief lacks.
