# Experiments on a live edit's hand-offs

[The journal](../../hand-offs.md) has the figures.

| File | What it is |
|---|---|
| `one-thread.patch` | The design that lost: the consensus thread applies and shows live commands itself. It needs the pool of apply threads (`39483a6e`). It also has the trials of short ticks, of locks that never yield, and of a journal that waits for nothing. `DRAWN` and `ALWAYS` are sets of bits that turn each on. |
| `weights.patch` | The threads of a beat run at a nice value of -5, where the system allows. It gained on half the worst day, and by itself lost on `nine-small-nodes`. |
| `revisions.patch` | The gate sees for itself that a revision's text is synced. It showed no gain. |
| `probes.py`, `stages.py` | The first adds stage timers to the tree, and the second prints them. |
| `steer-first.py`, `steer.py` | They draw the slices and nice values of running nodes' threads anew every 100 ms, as in the first and the second trial. They need root. |
| `factors.py` | Fits what each drawn factor changed. Its names are those of the second trial. |
| `offcpu.py` | Says where threads stopped, from `perf record -e context-switches -c 1 -g --switch-events -p NODES`. |
| `half.toml`, `long.toml`, `pair.toml` | The worst day at half its size: with a short storm, with one that keeps arriving, and cut to 20 s |
