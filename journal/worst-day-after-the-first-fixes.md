# The worst day after the first fixes since 0.3.0

The question was whether the main job still runs with rounds of checkpoints, relays that follow the leads and version 8 of the rules, and what those cost together. No figure here is one change's alone.

`177a3317` and `2392530b` took turns on a quiet machine of 32 cores, three times each. Each ran its own load tool with its own new seed, and every run reported that the tool lagged. All six kept every promise.

| | Limit | `177a3317` | `2392530b` |
|---|---|---|---|
| Seeds | | 864232, 747923, 931409 | 59521, 312069, 756530 |
| Checks that held | 16 | 9, 11, 11 | 9, 11, 10 |
| Hot visible p99 in calm, ms | 125 | 99, 87, 86 | 89, 85, 85 |
| In the storm | 125 | 268, 251, 190 | 174, 162, 187 |
| After the kill | 125 | 264, 216, 168 | 257, 209, 203 |
| Drain, s | 60 | 113, 102, 82 | 103, 94, 90 |
| Longest hot wait across the failover, ms | 500 | 465, 439, 443 | 519, 461, 523 |
| Slowest retraction, ms | 5,000 | 405, 412, 238 | 428, 371, 314 |
| Cores stolen, on average | | 1.04, 0.06, 0.02 | 0.06, 0.03, 0.03 |

Edits were visible sooner in the storm, and the drain did not change. **The failover got slower,** by about 75 ms at the median, and missed its limit in two runs. Its cause was not traced.
