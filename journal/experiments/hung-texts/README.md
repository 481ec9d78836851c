# Hung disks, power cuts and a slow node, under the outside checker

These scripts made the runs in [Checking after tickets](../../checking-after-tickets.md). They are not part of the tests, since most need root or a C compiler.

```sh
cc -shared -fPIC -o /tmp/hung.so crates/hearth/tests/e2e/hung_disk.c
cc -shared -fPIC -O1 -fno-builtin -o /tmp/slow.so journal/experiments/hung-texts/slow.c
export HEARTH=$PWD/target/debug/hearth HUNG=/tmp/hung.so SLOW=/tmp/slow.so PYTHONPATH=checker
unshare -m checker/.venv/bin/python journal/experiments/hung-texts/disks.py long --shards 4 --fault hung-then-cut-all
```

| Script | What it does |
|---|---|
| `disks.py` | Runs the checker with each node's data on an ext4 image. It adds faults that hang the texts' disk and cut the power. Name those with `--fault`. |
| `slow.py` | Runs the checker with a first node that takes more processor time over the same work. |
| `stalled_feed.py` | Shows the feed that stops on a hung disk of texts. With `ALL=1` its personal server knows every node. |
| `textless.py` | Sends true, unsigned, altered and strangers' waivers while nodes die. |
| `after_ticket.py` | Crashes, reboots and upgrades nodes after a ticket was granted. |

The last three use the stories' rig, so they need its `rig.py` and `wire.py` on `PYTHONPATH`.
