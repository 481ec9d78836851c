# Keeping the caches' disks off the apply threads

The manual promises that a hung disk of texts stops no log. [Three paths broke that](bugs/hung-cache-stops-the-log.md), after two earlier fixes that each moved one piece of work. Only the chosen option was built, so there are no numbers.

| Option | Why not |
|---|---|
| Do the same work on another thread, and wait for it for a while. | Each shard that moves would stall the others for that while, and the late case needs the chosen design anyway. |
| Queue the whole discard for a thread. | A shard can come back before its turn. Its new texts would be acknowledged, and then thrown away. One hung disk would also hold up the other cache's discard. |
| Note the debt in a file beside the log. | It adds a sync to each snapshot, and needs room on a disk that may be full. |
| **Change memory at once, and let each cache's loop bring its disk in line.** | Chosen. |

- Every shelf and every file of marks is opened at the start. So a shard that is first met later is known to have none, and gets an empty shelf whose folder is made with its first file.
- A shelf that is abandoned empties its index and takes nothing until its own loop has given up its files. Texts that come meanwhile wait in the journal.
- The hooks work on a `Follower`, which holds the marks, the waiting texts and each shelf's `ShelfMemory`. None of those gives access to a folder or file.

If the node stops before the disk is in line, it finds older marks. They count only if the files are as long as they say and their last edit is in the log, and all later entries are swept.
That leaves one case unchecked: a replica that had computed wrong results for the same edits, was replaced, and stopped before its marks were removed. Its cache may then lack a text, or keep one, without knowing.
