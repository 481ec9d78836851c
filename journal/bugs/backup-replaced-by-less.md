# A backup's file is replaced by one that has less

**Found by** a model testing the operator's tools, in `backup-replaced-by-less`. The scheduled backup of a host that had come back from old images replaced the only copy of the edits since.

**The cause:** only the host's key was compared. A folder that follows had been mended for this, and the file had not.

**The fix:** the file gives way only to a backup whose logs begin with all of its own (`backup/older.rs`). Otherwise a later epoch has it kept as `FILE.epoch-N`, and any other is refused.

**Why not refuse just a halted host, as the finder proposed:** images that nobody has yet proved old do not halt, and their indexes can pass the file's.

**Two more, from reading.** A restore of the subfolder `epoch-N` lacked the orders that only the folder around it had, and now takes them. And the last copy of a shard that was given up can have groups that a
recovered catalog lacks, so a restore now lists each shard's groups itself.

**Tests:** `a_backups_file_gives_way_only_to_one_that_has_all_its_edits`, `it_hands_orders_to_a_survivor_and_follows_the_cluster_into_a_new_epoch` and
`a_restore_finds_the_groups_that_a_shards_copy_has_and_the_catalog_lacks`. That a short log of a new epoch overwrites no kept copy is shown by
`mirrors::a_shorter_log_of_a_later_epoch_never_grows_over_a_copy_that_is_kept`. Its first form passed without the guard: a log that is longer than the old one's
first block is found to be of another history anyway.

**The cost:** the command reads the older file once before it begins.
