# With one replica, a node that is low on disk cannot be drained

- **Found by** a model testing the fix that lets such a node be drained. 8ead677 has it too.
- **How it shows.** Of three nodes with one replica, one has 200 MiB free. `drain` had not ended after 90 s, and that node's groups take no writes meanwhile. Nothing is lost.
- **Likely cause,** from the code. That node leads its shards, and must itself add their new replicas. Its copy of the catalog takes no commands, so it never hears of the move.
- **Not fixed, and not tried.** The catalog's commands could use the disk's reserve. That changes what a full node writes, and there was no time left to test it.
- **Test.** The story of the same name, an expected failure. It needs the right to mount.
