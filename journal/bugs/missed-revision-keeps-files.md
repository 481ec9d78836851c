# A replica that misses an uncached revision keeps the files that it replaced

This bug is open. It is the cost that [an earlier fix](revision-loses-confirmed-files.md) accepted.

- **Found by** the checker's `erasure`, in [seed 710604](../checking-the-beat.md#what-was-found). The cause below comes from reading the code, and the run was not repeated.
- **How it showed.** Two minutes after a revision, one replica still had the post's old file. It had restarted three seconds before the revision. No reader was given the file.
- **How the others erased it.** They held the revision's text in memory when they applied its entry. `Waiting::may_pin_parts` saw that it pins no file, so `erase_outdated` in `bodies/intake.rs` erased all the post's parts.
- **Cause.** The log has only the text's hash and size, and does not say which files it pins. A replica without the text keeps them all, and leaves the rest to a sweep, which needs the text too.
  An `uncached` text never reaches a disk, and leaves memory after six seconds. From then on no replica knows what it pinned. Mending also drops an `uncached` text that it is lent.
  By the same code, every replica keeps the old files if an `uncached` revision pins other ones, unless its record forbids caching.

## Why it is not fixed

A peer cannot be asked which parts it has kept. It may lack one because it has evicted it, lost it or never had it, and then this replica may hold the only copy.
`WhatIsOutdated` does tell a stalled replica which parts are pinned, but only from a cached record, and there is none here.

## The fix to try

1. When a replica holds an `uncached` text that matches its post's current version, let it store the list of parts that the text pins, under that version's entry. The list holds none of the text.
2. Let `outdated_in` answer from that list, and let a sweep ask so when it finds parts but no current record. It erases only if the answer is for the version that its own state has, under the lock that `erase_outdated` in `bodies/compare.rs` takes.

With no answer the files stay, as now. Putting the number of pinned parts into the signed revision would need no peer, but changes the edit's format.

The test should stop one replica, revise a post with a file by an `uncached` text, wait until that has left the others' memory, and start the replica.
The file must go if the text pins nothing. It must stay if the text pins it again, even when no other replica has it.
