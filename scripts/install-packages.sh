#!/bin/sh
# Installs the Debian packages of packages.txt that are missing.
# Usage: install-packages.sh [PURPOSE]
# A package that the build needs has no second column; the others are installed for their PURPOSE.
set -eu

packages=$(awk -v purpose="${1:-}" 'NF == 1 || (NF == 2 && $2 == purpose) { print $1 }' \
  "$(dirname "$0")/../packages.txt")
if ! command -v dpkg-query >/dev/null; then
  echo "This is not a Debian system: install the equivalents of packages.txt yourself." >&2
  exit 0
fi

set --
for package in $packages; do
  dpkg-query --show --showformat '${db:Status-Status}\n' "$package" 2>/dev/null |
    grep -qx installed || set -- "$@" "$package"
done
[ $# -gt 0 ] || exit 0

echo "Installing missing packages: $*"
run_as_root=
[ "$(id -u)" -eq 0 ] || run_as_root=sudo
$run_as_root apt-get --quiet update
$run_as_root env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes --no-install-recommends \
  --option DPkg::Lock::Timeout=300 install "$@"
