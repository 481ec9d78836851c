#!/usr/bin/env bash
# Writes released.txt: what each release's own code makes of the histories under its version of the rules.
# Run it when the histories change, or to add a release. A change of the rules is no reason to.
# With SEEDS set, it writes that many of each kind, and a test that is given the same SEEDS checks them all.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
cd "$(git -C "$here" rev-parse --show-toplevel)"
work=$PWD/target/released-rules
mkdir -p "$work"
HISTORIES=$work cargo test --quiet --locked --workspace --test machine -- --ignored write_the_histories >&2

for release in 1:c46a7bf 2:56c5a26 4:981eb36 5:1f6e2472 6:9996345b 7:177a3317; do
  rules=${release%:*} tree=$work/${release#*:}
  core=$tree/crates/hearth-core
  example=$core/examples/replay
  mkdir -p "$example"
  git archive "${release#*:}" -- . ':!journal' | tar -x -C "$tree"
  # A version of its own keeps each release's build apart in the one target folder.
  sed -i "s/^version.workspace.*/version = \"0.0.$rules\"/" "$core/Cargo.toml"
  sed -i -E 's/^    (verdicts|authors|tombstones|memos):/    pub \1:/' "$core/src/rules/memory.rs"
  cp "$here/admit.rs" "$here/fingerprint.rs" "$example"
  ((rules >= 7)) || sed -i 's/, sequel//; /^fn take_sequels/,$d; /take_sequels/d' "$example/admit.rs"
  # Version 2 has no seals, and version 1 has no memos either.
  case $rules in
    1) terms='Run::open(run).unwrap(), now_ms' && sed -i '/in &ledger.memos/,+2d' "$example/fingerprint.rs" ;;
    2) terms='Run::open_admitted(run).unwrap(), rules::Terms { rules, now_ms }' ;;
    4 | 5) terms= && sed -i 's/rules, founds/founds/' "$example/admit.rs" ;;
    *) terms= ;;
  esac
  [ -z "$terms" ] || cat >"$example/admit.rs" <<RUST
use hearth_core::{Answer, Run, rules};
pub fn admit(ledger: &mut rules::MemoryLedger, run: &[u8], (rules, _, now_ms): (u16, u32, u64)) -> Vec<Answer> {
    rules::admit(ledger, &$terms).unwrap()
}
RUST
  cat >"$example/main.rs" <<RUST
mod admit;
mod fingerprint;
fn main() {
    let bytes = std::fs::read("$work/$rules.cbor").unwrap();
    for (name, history) in hearth_core::cbor::decode::<Vec<(String, Vec<fingerprint::Step>)>>(&bytes).unwrap() {
        println!("{name}: {}", fingerprint::fingerprint(&history));
    }
}
RUST
  (cd "$tree" && RUSTFLAGS=-Awarnings CARGO_TARGET_DIR=$work/target cargo run --quiet -p hearth-core --example replay)
done >"$work/released.txt"
mv "$work/released.txt" "$here"
