# A backup that failed on a full disk left texts in free blocks

- **Found by** a model testing the operator's tools, as a lead.
- **How it showed.** A backup of 12 MB failed on an ext4 image of 8 MB that was mounted with `sync`. The image then held a word of the attachments 53,628 times, and with the fix not once. Without `sync` it held none either way, since the pages had not been written yet. The server's own draft was only read, and not run on a full disk.
- **Cause.** There were two. The server's draft was overwritten from its start, and the first error ended that. A copy that SQLite has not finished has holes, and filling one fails on a full disk. And the command dropped its own unfinished file without overwriting it, as an export did.
- **Fix.** One function overwrites only the blocks that hold something, and goes on past errors. Both use it.
- **Tests.** `a_draft_with_holes_is_erased_without_taking_more_room` and `a_file_that_could_not_be_finished_holds_nothing`. Neither reads a device's free blocks.
- **Left.** A command that is killed cannot overwrite its file, and a file system that copies on write keeps the old blocks.
