#!/usr/bin/env bash
# Type-checks and lints the example, then runs it and the check of the Lexicons against a fresh `hearth dev`.
set -euo pipefail
cd "$(dirname "$0")"
flock package.json npm install --no-save --no-audit --no-fund
npm run check
timeout 150 npm test

[[ ${HEARTH:-} ]] || cargo build --package hearth
hearth=${HEARTH:-${CARGO_TARGET_DIR:-../../target}/debug/hearth}
dir=$(mktemp -d)
"$hearth" dev --dir "$dir/dev" >"$dir/out" &
dev=$!
trap 'kill -INT $dev; wait $dev; rm -rf "$dir"' EXIT
until grep -q '^ready' "$dir/out"; do
  kill -0 $dev
  sleep 0.2
done

json() { node -p "JSON.parse(fs.readFileSync(0, 'utf8'))$1"; }
server=$(json '.processes.find((p) => p.role === "server").address' <"$dir/dev/dev.json")
group=$("$hearth" --home "$dir/dev/home-a" --json group create Example --public | json .group)
timeout 120 npm start -- "http://${server#*://}" "$group"
timeout 120 npm run contract -- "http://${server#*://}"
