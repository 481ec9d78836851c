# The baseline

Commit `0e7c3cfa756848cd362df2cf6b61dcfce22aad64`, tagged `baseline`, is the first at which `hot-group.toml` and `storm.toml` both ran to the end with every promise holding.
Later speed work is compared with it.

One run each, with the workloads' own seeds, on a 32-vCPU Intel Xeon VM that was busy with other work (load average 110 to 150). They show
that it works, and little about its speed: `performance-0.1.0.md` has the same commit on a quiet machine.

| Workload | Figure | Limit |
|---|---|---|
| `hot-group.toml` | saved p99 189 ms | 10 ms |
| | visible p99 268 ms | 40 ms |
| | hidden p99 119 ms | 100 ms |
| | 705 MiB | 1,024 MiB |
| `storm.toml` | drained in 65.2 s (37,000 edits/s) | 16 s |
| | hot group's p99 237 ms | 50 ms |
| | slowest hiding 388 ms and 73 ms | 1,000 ms and 5,000 ms |
| | 1,484 MiB | 2,048 MiB |

The checker replayed 3.34 million entries of the storm.
