#!/usr/bin/env bash
# Builds target/debian/hearth_VERSION_ARCH.deb for this machine's Debian. It needs dpkg-dev.
# Give it a `hearth` program to pack that one and build none.
set -euo pipefail
program=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
umask 022
target=${CARGO_TARGET_DIR:-$PWD/target}
[[ $program ]] || cargo build --release --locked --package hearth

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root
hearth=$root/usr/bin/hearth
install -Ds "${program:-$target/release/hearth}" "$hearth"
(
  cd packaging/debian
  install -Dm644 -t "$root/usr/lib/systemd/system" hearth-{host@,server,relay,backup}.service
  install -Dm644 -t "$root/usr/lib/systemd/user" hearth-home.service
  install -Dm644 hearth.sysusers "$root/usr/lib/sysusers.d/hearth.conf"
  install -Dm644 hearth.sysctl "$root/usr/lib/sysctl.d/30-hearth.conf"
  install -Dm644 -t "$root/etc/hearth" host.env relay.env backup.env
  install -D -t "$root/DEBIAN" postinst prerm postrm
  printf '/etc/hearth/%s.env\n' host relay backup >"$root/DEBIAN/conffiles"
)
doc=$root/usr/share/doc/hearth
install -Dm644 -t "$doc" packaging/debian/copyright README.md CHANGELOG.md
gzip -9n <CHANGELOG.md >"$doc/changelog.gz"
cp -r --no-preserve=mode docs "$doc"
for pair in bash:bash-completion/completions/hearth zsh:zsh/vendor-completions/_hearth \
  fish:fish/vendor_completions.d/hearth.fish; do
  "$hearth" completions "${pair%:*}" | install -Dm644 /dev/stdin "$root/usr/share/${pair#*:}"
done

# dpkg-shlibdeps runs only beside a debian/control.
install -D /dev/null "$work/debian/control"
libraries=$(cd "$work" && dpkg-shlibdeps -O "$hearth")
version=$("$hearth" --version)
cat >"$root/DEBIAN/control" <<END
Package: hearth
Version: ${version#hearth }
Architecture: $(dpkg --print-architecture)
Maintainer: ${DEBFULLNAME:-Hearth} <${DEBEMAIL:-root@localhost}>
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: ${libraries#*=}, systemd | systemd-sysusers
Recommends: ca-certificates
Section: net
Priority: optional
Description: replicated group server, relay and personal server
 Hearth gives each group one ordered log of the signed records that its
 members keep on their own personal servers.
END
mkdir -p "$target/debian"
dpkg-deb --root-owner-group --build "$root" "$target/debian"
