# `recover` went on from the longer side of a fork, though its disk was known to be old

- **Found by** a model reading the code, and listed as a known issue with no test. The simulator reproduced it in two forms, and a script on real processes the second: 21177ba went on from the false side, where the fix asks and then keeps the real one.
- **How it showed.** An image from before the cluster grew led alone until its log was longer than the real one. Or a majority that rested on a rolled-back disk outran the one node that had the real log.
  `recover` chose the longer log, set the real one aside, and said nothing of it.
- **Cause.** The plan compared copies only by their committed index, which orders them only within one history.
- **Fix.** The plan looks for copies whose histories have parted (`consensus/recovery/fork.rs`). It chooses by itself only if the shorter history is on an old disk and the longer is on none.
  Otherwise it begins no epoch, and names the nodes of each side and the old disks. `--without` then gives up one side, whose nodes stay running and set their copies aside.
- **How a fork is seen.** By different terms at an index that both have committed; by a contradiction that a replica has stored, where compaction hides the terms; or by a suspected log that
  still rests on its own node and yet is ahead of one that does not. The last is needed because an image that was taken at a stop leads in the very terms of the real log.
- **Tests.** `a_recovery_goes_on_unasked_from_no_*` in the simulator's `stories/forks.rs`.
- **Cost.** One more run of the command after such a fork. No format or message changed.
- **Not chosen.** Always going on from the disk that is not old. Both sides have acknowledged edits, and the old image may have served for a month while the real disk holds twenty edits more than the image did.
  No rule that picks a side is free of loss, so the default picks none.
- **Left.** If the real side has no majority, and compaction has hidden the terms before any leader contradicted it, the fork is not seen, and the longer log goes on. The shorter is still set aside, and not erased.
