# Experiments on credit

[Where live edits waited](../../two-gates.md) and [credit](../../credit.md) have the figures.

| File | What it is |
|---|---|
| `probes.py`, `stages.py` | The first adds stage timers to the tree, and the second prints them from the load tool's JSON report. |
| `backlog.toml`, `small-storm.toml` | Storms that fit four cores |
| `cheaper-with-age-and-dearer-views.patch` | Backlog's highest price falls as a storm lasts, and views cost three times as much. It lost. |
| `relay-paces-arrivals.patch` | A relay puts off patient handshakes by its idle time. It was written, and never built or run. |
| `backlog-window-ignores-lateness.patch` | It gained nothing. |
