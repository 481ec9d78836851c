# A rebooted node forgot a new group

- **How it showed:** `the_operators_word_ends_a_wait_for_a_lease_and_outlasts_a_restart_but_no_reboot` waited in vain for a verdict in two of four runs of the suite or a part of it. Run 90 at a time with a shorter wait, it failed about 30 times.
- **Cause:** The test founds a group, ends the catalog's majority, and reboots one of the group's replicas at once. In the three failures that we read, that node then knew of no such group and answered `no_majority`, while the other two saved the same edit.
  Its copy of the catalog had lost the founding, and a catalog with no majority cannot tell it again. We did not check whether 9996345b does the same.
- **A wrong turn:** We first had the test wait until the node had stored its catalog. That only hid the bug, and a review refused it. The test is as it was.
- **A first fix:** The gate looked for an unknown group among its own replicas. A review found that it left reads, purges and nodes with no replica as they were. It also read every shard on the gate's thread for each run of an unknown group, before any signature was checked.
- **The kind:** No reboot is needed. Any node that was away at a founding lacks the group for as long as the catalog has no majority.
- **Fix:** While its catalog is not in step, a node compares each shard's groups with its own replicas and with another node, twice a second. What it finds is listed in the one catalog that the whole node goes by, until the epoch changes or a majority confirms the real one.
- **Not chosen:** Asking when a group is missed. Twenty places look up a shard, most of them cannot wait, and a stranger could cause the questions.
- **Test:** `a_node_whose_catalog_lacks_groups_serves_them_though_that_has_no_majority`.
