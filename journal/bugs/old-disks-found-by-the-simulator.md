# Three old disks that a node took for something else

All three were **found by** the simulator, the first two by its `grown` workload. None was shown on real processes.

| Seed | How it showed | Cause | Fix | Test in `stories/forgetting.rs` |
|---|---|---|---|---|
| `grown` 302328 | After a power cut, an image from before the cluster grew led alone, and confirmed a stale read. | The trace's progress is synced only when a run begins. The cluster had grown within one run, so the trace fell back to before the image. | The trace is also synced whenever a shard begins or ceases to rest on the node alone. | `the_trace_shows_an_image_*` |
| `commands` 401018 | A shard halted for a fork that there never was. | A log's volume came back beside state that had gone on without it. The node took its own items up to the state's index for committed, though some never were. | A checkpoint stores its term. State whose term the log does not have at that index counts as state with no log. | `a_log_that_returns_beside_*` |
| `grown` 300076 | A node refused to start, and said to restore a backup, while its peers had everything. | Its disk was from before the growth, and lacked its state. It called itself the only replica before it had read its trace. | That is judged after the trace. | `an_image_from_before_the_cluster_grew_is_rebuilt_*` |

- **Cost.** Up to ten bytes in each checkpoint. Three syncs among the credentials for each shard that grows from one replica or shrinks to one.
- **Not chosen.** Syncing the commit index before each checkpoint, which would hold up the commands behind it.
- **Left.** A checkpoint of an earlier release has no term, and is trusted until the next. An image that lacks both its state and its trace still refuses to start.
