# Open: an upload is confirmed while it is only in the nodes' memory

- **Found by** a model testing the fix that confirms an upload only once it is stored. The build before it has the bug too.
- **How it showed.** All nodes were killed 0.1 s after an upload, or had full disks for 5 s. The file was then on no node, and its owner, though online, never uploaded it again.
- **Cause,** by reading. `Bodies::store` says `Stored` once the bytes are queued, and the cache writes them up to 0.5 s later. A failed write drops the whole segment.
- **Not tried,** since it was found too late. The answer should wait for the write. `fetch_parts` gives up at the first stale batch, so one failing node would then keep the rest from the sound ones.
- **Tests.** The stories `killed-after-upload` and `full-disk-confirms-upload`.
