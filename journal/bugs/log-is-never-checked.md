# Damage in the write-ahead log lay hidden until a start, and then cost the whole log

- **Found by** a model testing the core (`log-is-never-checked`).
- **How it showed.** One bit went bad in an old part of the log on each of two running nodes. Neither noticed. After a restart both set their logs aside, and every group stopped until `recover`.
- **Cause.** The scrub read only `state/`. A start could not tell what a bad frame had held, since it might have been the last record of a vote.
- **Fix.** The log's thread scrubs the segments and the mark between jobs (`wal/scrub.rs`). A damaged segment is given up with all before it, as soon as checkpoints allow, and a bad mark gets a new file.
  Every few seconds after a change, an *anchor* repeats all values and says how far each shard could be compacted (`consensus/anchor.rs`). A start reads on after damage, and keeps the log if an anchor follows
  and no shard needs an item from before. The list of revoked devices is held against memory twice a minute.
- **Tests.** `tests/stories/log_damage.rs` in the simulator, which now scrubs in every run, and `a_file_that_is_damaged_while_the_node_runs_is_written_again`.
- **Cost.** Each node reads 1 MiB a second more. A busy node writes an anchor, with two more syncs, at most every four seconds. Mending compacts the log, so a follower that lags may need a snapshot.
- **What failed.** A test that flipped a bit in the middle of the log now lost nothing, so it was moved to the last byte. But a kill can leave a last frame that was never synced, and that is rightly taken for a torn write. It now hits the last two frames.
- **Left.** The scrub [at first read only the page cache](scrub-reads-only-memory.md). It does not read the credentials, which no peer could mend. A missing segment, or damage after the last anchor, still costs the log at a start.
