#!/usr/bin/env bash
# Run from the root of a clean checkout. The second run has no trails: whatever returns last prevails.
set -euo pipefail
main=crates/hearth-core/tests/rules/main.rs
trail=crates/hearth-core/src/rules/returning/trail.rs
trap 'git checkout --quiet $main $trail' EXIT
echo '#[path = "../../../../journal/experiments/losses/designs.rs"] mod designs;' >>$main
run() { cargo test --workspace --test rules designs -- --nocapture | grep 'as before'; }
run
sed -i 's/^        let order = self.returned.and_then.*/&\n        if true { return Place::After; }/' $trail
run | sed -n 's/^attested/attested, no trails/p'
