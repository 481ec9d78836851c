# Trials behind "Relays follow the leads"

Models made these trials and notes on `177a3317`, to which every patch here applies. [The decision](../../relays-follow-leads.md) says what was built from them, and what proved wrong.

| File | What |
|---|---|
| `nine-nodes.md` | Why nine nodes did worse than three, with each patch's own gain |
| `full-size.md` | One run on 75 machines with `full-size.patch`, which is an earlier form of `best.patch` |
| `lateness.md` | All 36 places that reacted to lateness |
| `1-relays-stay.patch`, `4-live-window.patch` | The two from which the product's rules came |
| `2-hot-roles.patch` | Left out: at full size it made a lead swing between two nodes. |
| `3-live-threads.patch` | Left out: it showed no gain on top of the first. |
| `best.patch`, `switches.patch` | All four together; and each behind a switch, with the ideas that failed |
| `nine-small-nodes.toml`, `three-small-networks.toml` | The collapse on 16 cores, and a lighter form that does not collapse on a quiet machine |
| `nine-nodes.toml`, `three-nodes.toml` | Their machines |
| `failover.py` | The longest waits behind a relay across one fault in calm. It needs the rig of the stories. |
| `workload.py` | Writes the workloads for faults of relays, and for faults in a storm |

| Run, once each | Program | Edits with no verdict | Slowest retraction |
|---|---|---|---|
| `nine-small-nodes`, one copy on three nodes | `177a3317` | 0 | 4 s |
| Three copies on nine, at the same time | `177a3317` | 70,102 | Never hidden |
| The same | With `full-size.patch` | 0 | 45 s |
| `three-networks` on 75 machines | 0.3.0 | 6.1 million | Never hidden |
| The same | With [`late-company`](../late-company) | 4.9 million | Over 30 s |
| The same, on other machines | With `full-size.patch` | 4.1 million | 78 s |
