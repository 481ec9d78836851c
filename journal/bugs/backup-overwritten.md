# The backup that follows overwrote saved posts with another history

- **Found by:** a model testing the operator's tools.
- **How it showed:** After a host came back from old disks, the backup took its log and deleted five saved posts.
- **Cause:** It ordered checkpoints by index, which holds only within one history.
- **Fix:** A copy replaces the last only if its log begins with all of the last one's.
- **Test:** `it_keeps_its_posts_when_the_cluster_comes_back_from_old_disks_and_overtakes_it`.
- **Cost:** Within an epoch the whole backup stops, and its lag grows.
- **More:** [following-backup](../following-backup.md) has the options that lost, and the wrong guesses.
