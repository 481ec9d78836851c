# An unvouched device with a void proof

Add `probe.rs` to the end of `crates/hearth-core/tests/rules/trusting.rs`, and run it with `--nocapture`.
It sends an unvouched device's unban twice. With no proof the answer is `Unvouched`. With a proof that a replaced key signed, it is `Saved`. [The review](../../checking-0.3.0-changes.md#left-open) says why that stays.
