# A rebooted node forgot a new group

- **How it showed:** `the_operators_word_ends_a_wait_for_a_lease_and_outlasts_a_restart_but_no_reboot` waited in vain for a verdict in two of four runs of the suite or a part of it. Run 90 at a time with a shorter wait, it failed about 30 times.
- **Cause:** The test founds a group, ends the catalog's majority, and reboots one of the group's replicas at once. In the three failures that we read, that node then knew of no such group and answered `no_majority`, while the other two saved the same edit.
  Its copy of the catalog had lost the founding, and a catalog with no majority cannot tell it again. We did not check whether 9996345b does the same.
- **A wrong turn:** We first had the test wait until the node had stored its catalog. That only hid the bug, and a review refused it. The test is as it was.
- **Fix:** While its catalog is not in step, the gate looks for an unknown group among its own replicas. A group never changes shard. The unchanged test then passed 90 of 90 times side by side.
- **What is left:** Reads still go by the catalog alone, and a node with no replica of the group does not ask a peer.
