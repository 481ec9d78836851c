#!/usr/bin/env bash
# Runs one workload on Hearth and then the same traffic on each peer, on the same six cores.
#
#     bench/peers/compare.sh hot-group|hot-ceiling|storm [SEED]
set -euo pipefail
cd "$(dirname "$0")"
workload=${1:?usage: compare.sh hot-group|hot-ceiling|storm [SEED]}
seed=${2:-$RANDOM}
# PostgreSQL does not run as root, so other users must be able to reach this folder.
peers=${PEERS_DIR:-/var/tmp/hearth-peers}

[ -x "$peers/bin/etcd" ] || ./install.sh "$peers" >&2
PROTOC=$peers/bin/protoc cargo build --quiet --release
(cd ../.. && cargo build --quiet --release --package hearth --package hearth-load)

case $workload in
  hot-group) layouts=("--readers 1000") ;;
  hot-ceiling) layouts=("--rate 64000 --duration-s 10") ;;
  # Each peer's figure is its best of these.
  storm) layouts=("--storm 2400000 --storm-writers "{"3 --batch 1000","6 --batch 3000"}) ;;
  *) echo "unknown workload $workload" >&2 && exit 2 ;;
esac

# A missed limit is a result here, not a reason to stop.
../../target/release/hearth-load run "../../workloads/$workload.toml" --seed "$seed" || true
for layout in "${layouts[@]}"; do
  echo "peers with $layout"
  for peer in nats postgres etcd; do
    # shellcheck disable=SC2086
    target/release/peers $peer --bin "$peers/bin" --seed "$seed" $layout || echo "$peer did not finish"
  done
done
