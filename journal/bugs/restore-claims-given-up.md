# `restore` claimed every edit, though a shard had been given up

- **Found by** a model testing the operator's tools.
- **How it showed.** A following backup went on after `give-up`. `restore` then said that it held every edit saved before a recent time, and named no shard, though that shard's copy was older. The operator might have thrown away a disk that had more.
- **Cause.** The backup's time leaves out the shards that are given up, and the folder did not record which those were.
- **Fix.** The folder lists them in the file `given-up`, which gains a shard before the index leaves it out, and loses it only after. `restore` names them. Earlier releases ignore the file, so no version changed.
- **Test.** `once_dead_shards_are_given_up_foundings_and_backups_go_on_and_keep_their_last_copies` now also reads what `restore` says.
- **A gap,** found by a model testing this fix (`restart-forgets-given-up`). A restarted backup took the index's time for such a shard's too, and claimed it once the shard returned. It now has no time until it is copied:
  `the_time_of_an_index_does_not_hold_for_a_shard_that_was_given_up`.
- **Cost.** Two reads of a small file for each new index. A folder that only an earlier release wrote has no such list.
