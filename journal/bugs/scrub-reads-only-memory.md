# The scrubs read only the system's memory

- **Found by** a model testing the fix of [log-is-never-checked](log-is-never-checked.md) (`scrub-reads-only-memory`).
- **How it showed.** A bit was flipped in the device, under the file system, on one node after another. None noticed. After a power cut every group stopped, or a block of the state was lost.
- **Cause.** A file that fits into memory was never read from the disk, and the scrub itself kept it cached.
- **Fix.** A round of the log's or the state's scrub has the kernel drop each stretch just before reading it, unless such a round began in the last 16 s or so.
- **Test.** `the_scrub_finds_a_bad_sector_of_which_the_system_has_a_good_copy`, for the log. Only the story, which needs root, shows it for the state and on a real device.
- **Cost.** The scrubs' reads now reach the disk, and a write to the log can wait for one read of 256 KiB. With one replica, a bad block of the state fails from when it is found, though memory had a good copy.
- **Left.** The texts and the list of revoked devices are still checked through the cache.
