# On slow disks, each return of a lead ended in an election

- **Found by:** a model that looked into why `slow-disks-and-a-cut` still had thousands of `no_majority` answers long after its faults.
- **How it showed:** With syncs of 300 ms and 100 posts a second, 89 terms began in the 44 s after a cut was mended and all shards had leaders. The node that was back gained one lead.
- **Cause:** A hand-over was called off after 400 ms, while the successor was still syncing its vote. The leader then logged more, so the successor ended its lead and could not win. Separately, one job with four syncs passed for a stall, and sent all of a node's leads to peers that were as slow.
- **Fix:** A busy node whose writes take 100 ms does not take leads back, and from 150 ms it tells its peers that it is slow. Hand-overs and elections allow for four of a node's usual writes. In the same run no term began after the cut.
- **Test:** `busy_nodes_with_slow_disks_hold_no_elections_once_a_cut_is_mended_or_a_node_has_handed_over`.
- **Cost:** On such disks leads stay uneven until the load pauses. A leader whose disk hangs keeps its shards for up to 8 s, if all its successors are that slow.
