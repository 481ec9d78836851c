# What witnesses cost

`trial.rs` measures the two ways in which a witness can fetch a retraction. [What reaches a node](../../what-reaches-a-node.md#what-the-load-tool-could-not-show) has its figures.
It asserts nothing about cost, so it is no test. To run it, copy it to `crates/hearth-server/tests/server/`, and add `mod trial;` to `main.rs` there.

    cargo nextest run --workspace --test server --no-capture -E 'test(trial::)'
