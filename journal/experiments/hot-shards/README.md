# Designs for hot shards that lost

[The page on hot shards](../../hot-shards.md#what-lost) has their figures.

| File | What it is |
|---|---|
| `apply-pool.patch` | Any apply thread takes any free shard. It applies to `ef2110dc`. |
| `three-hot-groups.toml` | The workload that it was measured with. |
| `turns-and-ticks.patch` | Longer turns for relays' links, and longer ticks while consensus waits for a core. The variable `HX` turns them on. It was made just before `ef2110dc`. |
