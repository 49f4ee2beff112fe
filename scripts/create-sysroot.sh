#!/bin/sh
# Unpacks Debian 12's ARM64 libraries into build/sysroot-arm64, unless it has them. It installs
# nothing on this machine. DEBIAN_MIRROR selects another mirror.
set -eu
sysroot=$(cd "$(dirname "$0")/.." && pwd)/build/sysroot-arm64
packages="base-files civetweb libasio-dev libbpf-dev libc6-dev libcivetweb-dev libcli11-dev
libcurl4-openssl-dev libfmt-dev libisal-dev liblz4-dev libmnl-dev libpq-dev libsqlite3-dev
libssl-dev libstdc++6 libtomlplusplus-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev
zlib1g-dev"

if [ -f "$sysroot/packages" ] && [ "$(cat "$sysroot/packages")" = "$packages" ]; then
  exit 0
fi
rm -rf "$sysroot"
mkdir -p "$sysroot"
mmdebstrap --quiet --mode=chrootless --variant=extract --architectures=arm64 --include="$packages" \
  bookworm "$sysroot" "${DEBIAN_MIRROR:-http://deb.debian.org/debian}"
# An absolute link would lead to this machine's files.
find "$sysroot" -type l -lname '/*' | while read -r link; do
  ln --symbolic --force --no-dereference --relative "$sysroot$(readlink "$link")" "$link"
done
echo "$packages" >"$sysroot/packages"
