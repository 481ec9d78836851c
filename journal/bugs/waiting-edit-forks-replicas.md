# An edit that only waited made replicas differ

**Found by** a model testing the core on real processes. After a graceful restart, the leader had the last post of a chain of 18 wait once more, while the other two saved it.
The next post was told a number that it then lost, and the host halted.

**The cause:** a wait that has followed 16 notes stores a short cut, and gives no verdict. A group counted as changed only if it had a new verdict or page, so the checkpoint left that
memo out. No digest covered memos, authors or tombstones, so nothing noticed.

**The fix** has three parts.

- `Group::has_changes` goes by every list that a flush stores. It names each field, so a new kind of row does not compile until it is counted.
- From version 6 of the rules the digest covers authors, devices, tombstones and memos. Under earlier versions it stays as it was, since a node that catches up must come to its peers' digests.
- Replicas that 0.2.0 stored may differ in their short cuts already. Version 6 keeps its notes under a new name, and follows the old ones to their end without counting them.
  Every replica's old notes end at the same edit, so they agree from then on.

**Tests:** the machine's `differential` tests, and `a_short_cut_that_only_some_replicas_kept_under_version_5_changes_nothing_afterwards`.
CI gives 12 histories to copies that checkpoint, evict, restart and take snapshots. One run of 400 found no difference.

**What lost.** Hashing every stored memo at the upgrade, and rebuilding the odd replica, needs a majority that agrees. Three replicas can differ in three ways.

**Cost:** a flush hashes the rows that it writes, off the thread that applies. That was not measured. A wait on a chain that was abandoned before the upgrade reads all of it.

**What is left.** If 0.2.0 used a short cut that was only in memory, and stopped before its next checkpoint, no program can tell that from the log. And an old short cut
can skip a link whose rejection a proof overrules after a later loss, so that only the replica which has it goes on waiting.
