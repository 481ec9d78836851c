# A reboot waited for a node that was drained

- **Found by:** a model that moved a host of one node to a new machine, and stopped the old one as `drain` allows.
- **How it showed:** After the new machine's first reboot, the host saved nothing until `hearth cluster go-on --accept-loss`.
- **Cause:** A replica that votes alone waited to hear from every node that was not removed, in case its disk was an image from before the shard moved there.
- **Fix:** It does not wait for a node that its own disk knows to be drained, with no shard and no vote.
- **Test:** `a_shards_only_replica_waits_after_a_reboot_for_a_draining_node_but_not_for_a_drained_one`.
- **Cost:** An image of the whole machine from that time goes unnoticed if the other node was later undrained, took the shard, and is out of reach at the start. No node can tell that from a reboot. The same was already true of a node that was added after the image, and the manual lists both.
