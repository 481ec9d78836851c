# A leader behind a slow line keeps its shards

**Open.** The story is `slow-leader-stays`.

- **Found by** a model testing the [lease](late-node-admits-revoked.md) on slow lines. It is no regression: 21177ba does the same.
- **How it showed.** The leader's line to the other two nodes grew to 3 s each way, and lost nothing. It still led a minute later. No post or retraction was reported saved, and every read was stale. With that node cut off, all was saved at once.
- **Cause,** by reading. Elections start only on silence, and old heartbeats keep coming. A batch is given up after 5 s, before its answer can come, so every retry fails alike.
- **Not tried.** A leader could hand over when its round trips are long. That changes elections, and it was found too late to test such a change.
