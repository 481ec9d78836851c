#!/usr/bin/env bash
# Puts NATS and etcd (from Debian sid) and PostgreSQL 18 (from conda-forge) under the given folder.
# It needs Debian and micromamba, and installs nothing elsewhere.
set -euo pipefail
mkdir -p "${1:?usage: install.sh FOLDER}"
cd "$1"

mkdir -p apt/lists/partial
apt-get update -qq
# shellcheck disable=SC2016
mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Label: Debian' | sed -n 1p)
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror sid main" >apt/sources.list
sid=(-o Dir::Etc::SourceList="$PWD/apt/sources.list" -o Dir::Etc::SourceParts=- -o Dir::State::Lists="$PWD/apt/lists" -o Dir::Cache="$PWD/apt")
apt-get "${sid[@]}" update -qq
(cd apt && apt-get "${sid[@]}" download -qq nats-server etcd-server)
for package in apt/*.deb; do dpkg -x "$package" debian; done

micromamba create -q -y -p "$PWD/conda" -c conda-forge 'postgresql=18' libprotobuf

mkdir -p bin
ln -sf "$PWD"/debian/usr/{sbin/nats-server,bin/etcd} "$PWD"/conda/bin/{postgres,initdb,pg_basebackup,protoc} bin/
