#!/usr/bin/env bash
# Fuzzes each named target, or all, for some seconds. A crash is left in target/crashes.
#
#     fuzz/run.sh SECONDS [TARGET...]
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:?usage: run.sh SECONDS [TARGET...]}
shift
[ $# -gt 0 ] || set -- runs messages frames entries pages views parts submissions admitted summaries media packets wal snapshots bodies

host=$(rustc --print host-tuple)
coverage=(-Cllvm-args=-sanitizer-coverage-{level=4,inline-8bit-counters,pc-table,trace-compares})
RUSTFLAGS="-Cpasses=sancov-module ${coverage[*]}" cargo build --quiet --release --target "$host"

mkdir -p target/crashes
for target; do
  echo "== $target"
  mkdir -p "target/corpus/$target"
  FUZZ_TARGET=$target "target/$host/release/fuzz" "target/corpus/$target" -max_total_time="$seconds" \
    -timeout=20 -malloc_limit_mb=512 -verbosity=0 -print_final_stats=1 -artifact_prefix="target/crashes/$target-"
done
