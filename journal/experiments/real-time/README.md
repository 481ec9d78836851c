# Real-time threads, and five other ways to get a core sooner

**None was kept.** [The journal](../../waiting-for-cores.md) has the figures and the reasons.

| File | What it is |
|---|---|
| `policies.patch` | Against `9cbe2a2e`. With `TRIAL=1`, a node changes its threads' policy and cores every 400 ms, and the load tool prints the delays under each. It also holds a crowd's pace at 85%, and counts how late readers are. |
| `real-time.patch` | Against `b9cc6fa3`. Live edits' threads are real-time while a busy node's cores have idle time. It was run once without its rule for stolen time, and never at full size with it. |
