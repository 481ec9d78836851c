# A node on an empty disk vouched that no device was revoked

- **Found by:** a model testing the core.
- **How it showed:** Two of four nodes acknowledged a revocation. One then stayed down, and the other started on an empty folder beside the two that had missed it. The revoked device read
  private groups under a fresh mark, and had retractions saved.
- **Cause:** Leases counted answers by node number. Raft knew that the emptied node had lost its vote, but its word still completed a majority of all nodes.
- **Fix:** A node has a word of its own only while its present identity is a member of the catalog, or once the main side or every other node has told it all. That covers an empty folder, an old one and a reboot
  by the one test that consensus already makes.
- **Test:** `a_node_that_has_lost_a_revocation_with_its_disk_vouches_for_nobody`.
- **Cost:** While the catalog has no majority, a node that has rebooted counts as absent until a majority of all the others has answered it. Groups that need it for the main side wait so long.
