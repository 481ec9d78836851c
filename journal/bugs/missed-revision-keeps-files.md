# A replica that missed an uncached revision kept the files that it replaced

It was the cost that [an earlier fix](revision-loses-confirmed-files.md) accepted.

- **Found by** the checker's `erasure`, in [seed 710604](../checking-the-beat.md#what-was-found). The cause below comes from reading the code, and the run was not repeated.
- **How it showed.** Two minutes after a revision, one replica still had the post's old file. It had restarted three seconds before the revision. No reader was given the file.
- **How the others erased it.** They held the revision's text in memory when they applied its entry. `Waiting::may_pin_parts` saw that it pins no file, so `erase_outdated` in `bodies/intake.rs` erased all the post's parts.
- **Cause.** The log has only the text's hash and size, and does not say which files it pins. A replica without the text keeps them all, and leaves the rest to a sweep, which needs the text too.
  An `uncached` text never reaches a disk, and leaves memory after six seconds. From then on no replica knows what it pinned. Mending also drops an `uncached` text that it is lent.
  By the same code, every replica keeps the old files if an `uncached` revision pins other ones, unless its record forbids caching.

## The fix

A replica that sees an `uncached` revision's text keeps the list of the parts that it pins, with its marks (`bodies/pins.rs`). A sweep goes by that list when it has no record.
A replica that finds no text for a revision of a post with files asks the others for the list. A list counts only for the edit that it was made from, and with no list the files stay.

| Not chosen | Why |
|---|---|
| Ask a peer which parts it has kept. | It may lack one because it has evicted it, lost it or never had it, and then this replica may hold the only copy. |
| Put the number of pinned parts into the signed revision. | That changes the edit's format, and does not say which parts. |
| Keep the list on the shelf of parts, where it would be overwritten. | Eviction, sifting and the counts would all have to know of it. The marks' file is replaced and not overwritten, so a part's hash can stay in a free block, as a text's stays in the log. |

The list was at first stored every 30 seconds and at a clean stop, so it was lost if every replica that saw the text crashed before that. It is now stored at once if the post has files there, which costs a few syncs for each such revision:
`so_it_does_though_the_replicas_that_saw_the_revision_have_crashed`. The verdict does not wait for that. So the list is still lost if all those replicas crash during these syncs, or are rebuilt from snapshots.

The tests are `a_replica_that_misses_an_uncached_revision_keeps_only_the_files_that_it_pins` and `an_uncached_revision_that_pins_other_files_has_the_old_ones_erased`.
