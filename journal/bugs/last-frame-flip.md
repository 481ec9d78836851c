# Damage to the last synced frame passed for a torn write

- **Found by** a model testing the replicated log on real processes (`last-frame-flip`).
- **How it showed.** With one follower down, the other two nodes saved a post and lost power. One bit flipped in the follower's last frame. It and the
  laggard then elected a leader without the post, and gave its number again. Nothing was logged.
- **Cause.** The mark in `wal/synced` was not itself synced, so after a power cut it lagged, and recovery cut the frame as torn. We had counted on a peer's
  memory, but a peer stores what it saw only after the acknowledgment.
- **Fix.** A job is done only once the mark that names its frame is synced too. If a slot of the mark is lost, any trace of a later frame counts as damage.
- **Tests.** `harm_to_the_last_frame_is_reported_*` in `hearth-store`, and `a_flip_in_the_last_synced_frame_does_not_pass_for_a_torn_write` in the simulator,
  all of which failed before. `a_bare_majority_goes_on_after_a_power_cut_at_any_step_of_a_write` holds the other side. The seeds now harm files right after
  a power cut, which they used to avoid, and aim at the last frame.
- **Cost.** A second sync, of one block that is overwritten in place, in every job of the write-ahead log. We ran `hot-group` (seed 7, release without LTO, 32-core EPYC)
  three times on each side, in turn. The p99 until saved was 25.2, 24.6 and 24.2 ms before, and 24.4, 25.9 and 25.1 after. The slowest edit took 62, 75 and 78 ms before, and 82, 93 and 87 after.
  A disk with slow syncs pays more.
- **Not chosen.** Abstaining after any cut tail needs no second sync, but a bare majority could then not go on after a clean power cut. One sync of both the
  frame and the mark cannot do either: the disk may store the mark first, and a torn frame would then pass for damage on all nodes at once.
- **Left.** A power cut just before an upgrade leaves an earlier release's mark, which may lag.
- **The story** needed the post's frame to be the last. Since a vote on each result is logged after it, that never happens, and the story cannot set itself up. `known-issues/stories/kept/flipped-frame-keeps-its-number.py`
  takes its place, and flips a bit in each of the two frames. It fails on 56c5a26.
