# A long queue passed for a stalled disk

- **Found by:** a model that ran three nodes with syncs of 100 ms.
- **How it showed:** No node was ever ready, and leads changed seven times a second.
- **Cause:** A replica was stalled once its checkpoint had waited 10 s, though the disk was storing the other shards'. Its leader then handed over to a replica that was just as slow, and had yet to wait so long.
- **Fix:** A replica is stalled only when its node has stored nothing, of any shard, for 10 s and four times as long as a write of its log takes.
- **Tests:** `a_disk_is_stalled_when_it_stores_nothing_and_not_when_its_queue_is_long` and `nodes_whose_disks_are_all_slow_stay_ready_and_keep_their_leads`.
- **Cost:** A hung disk of state is noticed later beside a slow log, by 30 s at most.
