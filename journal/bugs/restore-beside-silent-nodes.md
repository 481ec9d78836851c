# A restore took silence for the absence of the old nodes

- **Found by** the author of [the first guard](restore-beside-living-nodes.md).
- **How it showed.** A real restore succeeded beside a node that was frozen, ran 0.3.0, or had joined after the backup. A majority of those would go on with a second log.
- **Cause.** Only an answer with the host's key stopped it, and only the backup's addresses were asked.
- **Fix.** An address that keeps a silent connection open for 5 s, and names no other host, stops it too. So does a token that the authority has made for a later node than the backup's last, unless that node was removed. `--old-nodes-stopped` overrules these doubts, and never an answer.
- **Tests.** `restoring::a_restore_is_refused_beside_an_old_node_that_is_frozen_or_does_not_say_whose_it_is` and `restoring::a_restore_asks_about_a_node_that_may_have_joined_since_the_backup`.
- **Wrong guess.** That any listener, and any later token, could count. CI refused that: the checker restores behind proxies, which hang up unasked where a node waits, and a test removes the node that it added.
- **Cost.** The option is also needed after a token that was never used. Backups have a new record, in format 9.
- **Left.** A machine that is cut off looks like one that is destroyed, to any program. A copy of the authority that is as old as the backup knows of no later token, and a backup of 0.3.0 or earlier does not name its last node.
