# A reboot stopped writes for good beside a full disk, a hung one or a broken link

- **Found by** a model testing the core (`reboot-beside-full-disk-stops-writes`, `reboot-with-broken-link-stops-shards`), in [the new rule for reboots](whole-machine-goes-back.md).
- **How it showed.** All three nodes ran with all their data, nothing was saved, and `cluster go-on` said that nobody waited.
- **Cause.** Beside a bad disk the leader stayed, but could not commit the swap that gives the rebooted node its vote back, and a shard with a leader is never surveyed.
  With a broken link, only the node with the most advanced log may resume, and it could not hear all the others.
- **Fix.** A leader in that position gives way after three seconds, and surveys at once. A survey needs every node's claim but only a majority's votes, so a node with a hung disk answers with what it has synced.
  A node that is out of reach is asked by way of the others.
- **Tests.** `a_reboot_beside_a_full_or_hung_disk_stops_writes_only_for_a_while` and `a_reboot_of_the_node_between_the_ends_of_a_broken_link_stops_writes_only_for_a_while`.
- **Cost.** The survey's messages have more fields, under version 7 of the links.
- **What failed.** With five replicas another voter was elected before the survey was over, got stuck in its turn, and so on for ever. One that is asked just after a leader has gone now holds back its campaign, if some voter is unfit.
- **Left.** A shard waits if the hung disk has the only copy of its last item. Stop that node, and use `cluster go-on`.
