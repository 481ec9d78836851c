# The faults of the last check of 0.3.0

These made the runs in [Checking 0.3.0](../../checking-0.3.0.md).

```sh
target/release/hearth-load run journal/experiments/last-check/nodes-fail.toml --seed 930022
cc -shared -fPIC -o /tmp/hung.so crates/hearth/tests/e2e/hung_disk.c
export HEARTH=$PWD/target/release/hearth HUNG=/tmp/hung.so PYTHONPATH=checker
checker/.venv/bin/python journal/experiments/last-check/cold.py long --shards 4 --fault cold-hang --fault cold-hang-all
```

Each workload opens with its purpose, and needs root if it cuts the power. `cold.py` drops nodes' texts from the system's memory before it hangs their disk, so that reads must give up.
`sampled.py judge FOLDER/history.cbor` judges a long history, but tries only some rejections' reasons.
