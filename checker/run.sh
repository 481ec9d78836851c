#!/usr/bin/env bash
# With no arguments: lints the checker, tests it, and makes the short run. Otherwise passes them on.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
venv=$here/.venv

if ! cmp -s "$here/requirements.txt" "$venv/requirements.txt"; then
  python3 -m venv --clear "$venv"
  "$venv/bin/pip" install --quiet --requirement "$here/requirements.txt"
  cp "$here/requirements.txt" "$venv"
fi

if [[ -z ${HEARTH:-} && ${1:-short} =~ ^(short|long|aftermath|lasting|private)$ ]]; then
  (cd "$here/.." && cargo build --package hearth)
  HEARTH=${CARGO_TARGET_DIR:-$here/../target}/debug/hearth
fi
HEARTH=$(realpath "${HEARTH:-.}")
export HEARTH PYTHONPATH=$here

if (($# == 0)); then
  cd "$here"
  "$venv/bin/ruff" format --check
  "$venv/bin/ruff" check
  "$venv/bin/mypy"
  "$venv/bin/pytest" --quiet
  set -- short
fi
if [[ $1 == lasting ]]; then
  # It mounts a file system, which ends with this namespace however the run does.
  options=(--mount)
  ((EUID == 0)) || options+=(--map-root-user)
  exec unshare "${options[@]}" "$venv/bin/python" -m hearthcheck "$@"
fi
exec "$venv/bin/python" -m hearthcheck "$@"
