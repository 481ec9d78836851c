#!/usr/bin/env bash
# Boots a new Debian with no network, and tries the given package there, under its own systemd.
# It needs root, debootstrap and systemd-container.
set -euo pipefail
package=$(realpath "$1")
root=$(mktemp -d)
trap 'rm -rf --one-file-system "$root"' EXIT
chmod 755 "$root"

debootstrap --variant=minbase --include=systemd-sysv,libpam-systemd,dbus,dbus-user-session,curl,jq,openssl \
  "$(sed -n 's/^VERSION_CODENAME=//p' /etc/os-release)" "$root" >/dev/null
cp -r "$(dirname "$0")" "$root/opt/try"
cp "$package" "$root/opt/try/hearth.deb"
cat >"$root/etc/systemd/system/try.service" <<END
[Unit]
Requires=multi-user.target
After=multi-user.target
SuccessAction=exit
FailureAction=exit

[Service]
Type=oneshot
ExecStart=/opt/try/units.sh /opt/try/hearth.deb
StandardOutput=file:/try.log
TimeoutStartSec=4min
END
status=0
systemd-nspawn --quiet --boot --private-network --register=no --keep-unit --console=passive \
  --directory "$root" -- --unit=try.service >/dev/null || status=$?
cat "$root/try.log"
exit $status
