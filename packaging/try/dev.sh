#!/usr/bin/env bash
# Runs the main job under `hearth dev`, in an empty folder. It needs curl and jq.
# Give it a `hearth` program, or it takes the one on the PATH.
set -euo pipefail
# shellcheck source=packaging/try/main-job.sh
. "$(dirname "$0")/main-job.sh"
program=$(realpath "$(type -P "${1:-hearth}")")

work=$(mktemp -d)
cd "$work"
"$program" dev >output &
trap 'kill $!; wait; rm -rf "$work"' EXIT
eventually grep ^ready output

a() { "$program" --home hearth-dev/home-a "$@"; }
b() { "$program" --home hearth-dev/home-b "$@"; }
main_job a b
echo "hearth dev runs the main job"
