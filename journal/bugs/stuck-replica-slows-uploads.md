# A replica that was low on disk made every upload take over 4 s

- **Found by** a model testing the core on small and hung volumes.
- **How it showed.** One node of three had 200 MiB free. Of ten small files, four or five had not reached the host 20 s after they were saved.
- **Cause.** That replica applied nothing, and held each share for an entry that never came. The uploader's node waited out its 2 s for it every time.
- **Fix.** A replica that has held a share for 8 s in vain answers the next ones at once, until it has that entry (`bodies/share.rs`).
  To pass over every replica that lags was not chosen, since one that is a second behind would then miss the files.
- **Test.** `inheriting::a_replica_that_is_low_on_disk_does_not_hold_up_every_upload`, which is skipped where no small disk may be mounted. The tester's story passed.
- **Cost.** None. The first 8 s of uploads to each shard are as slow as before.
