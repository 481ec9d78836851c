# Trials for [the shortcut](../../shortcut.md)

| File | What it is |
|---|---|
| `io-uring.patch` | Sends a party's records with one call to io_uring, and alternates between four ways. It was made on a draft of the shortcut that had a switch for the plain way. |
| `factors.patch` | Cycles the placing of the tool's workers, the crowd's reading period and the length of frames by the wall clock. Set `X_PLACE=1 X_TIMED=8`. |
| `changing-cores.patch` | Moves a worker of the crowd to a random core when it is 50 ms behind. The one run with it was worse. |
| `probes.patch` | Counts the room, and how late probes are, in each second. |
| `sixth.toml` | One relay core's share of the hot group. Set `SAMPLED=3` with `factors.patch`, to time only three readers. |
