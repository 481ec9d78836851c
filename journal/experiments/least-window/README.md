# A least window for backlog, and revisions' early texts

[The journal](../../late-host-backlog.md) has the figures.

| File | What it is |
|---|---|
| `least-window.patch` | Against `9cbe2a2e`. Only a full link closes backlog's window, and its least size grows as a storm lasts. It was taken out again. |
| `switches.patch`, `revisions.toml` | Switches for long ticks, early rounds and the resending of batches, and a workload that times revisions beside posts |
