#!/usr/bin/env bash
# Runs all tests in one pool, and installs the runner if it is missing. Arguments go to `cargo nextest run`.
# With `quick` as the first, it runs only the tests that need no running server.
set -euo pipefail
cd "$(dirname "$0")"

type cargo-nextest >/dev/null 2>&1 || cargo install --locked cargo-nextest@0.9.143
# Tests of real processes mostly wait, so there are more of them than cores.
export NEXTEST_TEST_THREADS=${NEXTEST_TEST_THREADS:-$(($(nproc) * 3 / 2))}
# Hundreds of servers run at once. If each took threads for every core, they could pass the system's limit of 32,768.
export TOKIO_WORKER_THREADS=${TOKIO_WORKER_THREADS:-8}
if [[ ${1:-} == quick ]]; then
  set -- --filterset 'kind(lib) | package(hearth-core) | package(hearth-client) | binary(machine)' "${@:2}"
fi
status=0
cargo nextest run --locked --workspace "$@" || status=$?
# That runner has no way to run the examples in comments.
(($#)) || cargo test --locked --workspace --doc --quiet
exit $status
