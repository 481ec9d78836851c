# What a paced group's backlog waits for

[The journal](../../lagging-pile.md) has the figures. `trace.patch` applies to the commit that added this folder.

    git apply journal/experiments/lagging-pile/trace.patch
    cargo build --release
    PACE_TRACE=/tmp/trace target/release/hearth-load run journal/experiments/lagging-pile/channel.toml --seed 902

Each backlog gate then adds a line of JSON to that file in each second. For each group it has the shard, the edits let through, the edits waiting, the pace, and six counts of samples:
nothing waited; the group was ahead of its pace; its shard was full; the window was full; there was no credit; none of those.

The way changes with the wall clock, as `seconds / 2 % 4`, unless `PACE_MODE` fixes it. Bit 1 gives the lagging pile its window, and bit 2 makes the cap for phones a bound.
