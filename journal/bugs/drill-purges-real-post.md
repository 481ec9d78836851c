# A rehearsal's orders bind the real cluster through its authority

**Found by** a model testing the operator's tools, in `drill-purges-real-post`. With `HEARTH_AUTHORITY` set, a post that was purged in a trial restore was purged for good by the next real recovery.

**The cause:** a command took any authority with the host's key for its cluster's own, and a trial has that key. `replace-key` likewise wrote a trial's signing key into the real folder.

**The fix:** orders and keys are written to, and read from, only the authority whose certificate the node has. Any other gets a warning. The notes of epochs and serials still go to any authority of the host.

**Test:** `a_trial_writes_nothing_into_the_real_authority`.

**The cost:** an operator who keeps using the old authority after a real restore has new orders only in their own record, on the nodes and in a backup. Nodes of earlier releases may not name their cluster, and are not checked then.
