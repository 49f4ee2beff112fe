#!/usr/bin/env bash
# Builds and runs the example gateway and aggregator outside the checkout: from the .deb in dist/
# (shared, static and pkg-config), and through FetchContent from the commit at HEAD.
# The .deb is unpacked into a temporary directory, so nothing is installed on the machine.
set -euo pipefail
checkout=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d)
aggregator_pid=
trap '[ -z "$aggregator_pid" ] || kill "$aggregator_pid"; rm -rf "$directory"' EXIT
cd "$directory"

get_credential_files() {
  echo "pki/$1/certificate.pem" "pki/$1/private_key.pem" "pki/$1/authority.pem"
}

# Sends two messages between the programs in the directory $1.
exchange_messages() {
  local aggregator_files gateway_files aggregator_output address
  read -ra aggregator_files < <(get_credential_files aggregator.example)
  read -ra gateway_files < <(get_credential_files gateway.example)
  mkfifo "$1/output"
  timeout 60 "$1/aggregator" "${aggregator_files[@]}" 127.0.0.1:0 >"$1/output" &
  aggregator_pid=$!
  exec {aggregator_output}<"$1/output"
  read -r _ _ address <&"$aggregator_output"
  printf 'first\nsecond\n' |
    timeout 60 "$1/gateway" "${gateway_files[@]}" aggregator.example "$address" |
    diff - <(printf 'line %s: delivered\n' 1 2)
  kill "$aggregator_pid"
  wait "$aggregator_pid"
  aggregator_pid=
  test "$(grep -c '^gateway.example' <&"$aggregator_output")" -eq 2
  echo "$1: both messages were delivered"
}

# Builds the consumer into the directory $1 with the remaining arguments as CMake options.
build_consumer() {
  cmake -S consumer -B "$1" -G Ninja --log-level=WARNING --no-warn-unused-cli "${@:2}"
  cmake --build "$1" -- --quiet
}

cp -r "$checkout/.ci/consumer" .
cp -r "$checkout/examples" consumer
package=$(printf '%s\n' "$checkout"/dist/pullwire_*.deb | sort -V | tail -n 1)
dpkg-deb --extract "$package" root
apt-get install --simulate --quiet=2 "$package"
prefix=$directory/root/usr
"$prefix/bin/pullwire" cert ca
"$prefix/bin/pullwire" cert issue gateway.example aggregator.example
test -f "$prefix/lib/systemd/system/pullwire-receive.service"
test -f "$prefix/share/doc/pullwire/copyright"
dpkg-deb --control "$package" control
for script in postinst prerm postrm; do
  test -x "control/$script"
done

# A file that is not named after its soname would replace the library of another ABI.
[[ $(realpath "$prefix/lib/libpullwire.so") == */"$(readlink "$prefix/lib/libpullwire.so")".* ]]

# The shared library exports the public API and nothing else.
nm --dynamic --defined-only --demangle --format=just-symbols "$prefix/lib/libpullwire.so" >symbols
diff <(grep -hPo '\bpullwire_\w+(?=\()' "$prefix"/include/pullwire/c/*.h | sort -u) \
  <(grep '^pullwire_' symbols | sort)
if grep -Ev '^((typeinfo|typeinfo name|vtable) for )?pullwire(::|_)' symbols ||
  grep -E '^pullwire::(SenderCore|ReceiverCore|IntervalSet)' symbols; then
  echo "libpullwire.so exports the internal symbols above" >&2
  exit 1
fi

build_consumer shared -DCMAKE_PREFIX_PATH="$prefix" -DPULLWIRE_COMPONENTS="sqlite;postgres;prometheus"
exchange_messages shared

build_consumer static -DCMAKE_PREFIX_PATH="$prefix" -DPULLWIRE_COMPONENTS=static \
  -DPULLWIRE_TARGET=pullwire::static
exchange_messages static

mkdir pkg-config
read -ra flags < <(PKG_CONFIG_PATH=$prefix/lib/pkgconfig pkg-config --cflags --libs pullwire)
g++ -std=c++20 consumer/examples/gateway.cpp -o pkg-config/gateway "${flags[@]}"
gcc consumer/examples/event_loops/epoll_aggregator.c -o pkg-config/aggregator "${flags[@]}"
LD_LIBRARY_PATH=$prefix/lib exchange_messages pkg-config

# A REQUIRED find_package of a disabled package is an error: the library must need none of these.
disabled_packages=()
for name in CLI11 GTest PostgreSQL Python SQLite3 benchmark nlohmann_json prometheus-cpp pybind11 \
  tomlplusplus; do
  disabled_packages+=("-DCMAKE_DISABLE_FIND_PACKAGE_$name=ON")
done
build_consumer fetch-content -DPULLWIRE_GIT_URL="file://$checkout" \
  -DPULLWIRE_GIT_TAG="$(git -C "$checkout" rev-parse HEAD)" "${disabled_packages[@]}"
exchange_messages fetch-content
