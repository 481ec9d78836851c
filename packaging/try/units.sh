#!/usr/bin/env bash
# Installs the given package, follows docs/install.md, and purges it. deb.sh runs this in its
# container, since it adds users and leaves a node's folder behind.
set -euo pipefail
# shellcheck source=packaging/try/main-job.sh
. "$(dirname "$0")/main-job.sh"
systemd-detect-virt --quiet --container
trap '[[ $? = 0 ]] || journalctl --no-pager --lines 60' EXIT

dpkg --install "$1"
systemd-analyze verify --recursive-errors=no /usr/lib/systemd/system/hearth-*.service
runuser -u nobody -- "$(dirname "$0")/dev.sh"

cd "$(mktemp -d)"
hearth cluster init --dir . --node 127.0.0.1:7700,127.0.0.1:7701,127.0.0.1:7702 --anyone-may-found
cp -rT node-1 /var/lib/hearth && chown -R hearth: /var/lib/hearth
systemctl enable --now hearth-server
eventually curl -f 127.0.0.1:7702/ready
runuser -u hearth -- hearth cluster status --config /var/lib/hearth/config.toml

hearth relay credentials --authority authority --out relay.toml
install -m 600 relay.toml /etc/hearth/
systemctl enable --now hearth-relay

# The backup starts with a token that is refused, and must pick up the right one by itself.
install -m 600 /dev/stdin /etc/hearth/admin.token <<<"the-token-of-a-cluster-that-is-gone"
systemctl enable --now hearth-backup
sleep 1
install -m 600 node-1/credentials/admin.token /etc/hearth/
has_backup() { curl -f 127.0.0.1:7702/metrics | grep '^hearth_backup_lag_seconds'; }
eventually has_backup

# One member's server dials the node, and the other's the relay.
for pair in a:7700 b:7710; do
  user=${pair%:*}
  useradd --create-home "$user"
  install -D -o "$user" -m 600 /dev/stdin "/home/$user/.config/hearth.env" \
    <<<"OPTIONS=--server ws://127.0.0.1:${pair#*:}"
  chown "$user" "/home/$user/.config"
  loginctl enable-linger "$user"
  eventually systemctl --user --machine "$user@" enable --now hearth-home
  eventually runuser -u "$user" -- hearth whoami
done
a() { runuser -u a -- hearth "$@"; }
b() { runuser -u b -- hearth "$@"; }
main_job a b

# An upgrade restarts nothing, a crash is followed by a start, and a stop is clean.
pid=$(systemctl show --value --property MainPID hearth-server)
dpkg --install "$1"
kill -KILL "$pid"
a post "Saltmarsh Makers" general again --wait 60
eventually last_post "Saltmarsh Makers" '.text == "again"' b
systemctl stop hearth-{server,relay,backup}
[[ $(systemctl show --value --property Result hearth-{server,relay,backup} | xargs) = "success success success" ]]

# A community, with a certificate of its own and ports beside the node's.
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out chain.pem \
  -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE 2>/dev/null
install -o hearth-host -m 600 key.pem chain.pem /etc/hearth/
echo 'OPTIONS="--tls-certificate /etc/hearth/chain.pem --tls-key /etc/hearth/key.pem \
  --node 127.0.0.1:7720,127.0.0.1:7721,127.0.0.1:7722"' >/etc/hearth/host.env
systemctl enable --now hearth-host@localhost
has_links() { journalctl --unit hearth-host@localhost --output cat | grep 'https://localhost/join'; }
eventually has_links
curl -fsS --cacert chain.pem https://localhost/ https://localhost/xrpc/example.hearth.describeServer >/dev/null
systemctl restart hearth-host@localhost
eventually hearth --home /var/lib/hearth-host/home post localhost general hello

systemctl start hearth-server
dpkg --purge hearth
[[ $(systemctl is-active hearth-server) = inactive && -d /var/lib/hearth/data/wal ]]
[[ $(systemctl is-active hearth-host@localhost) = inactive && -d /var/lib/hearth-host/home ]]
echo "the package and its units work"
