#!/usr/bin/env bash
# Builds and runs the example gateways and aggregators outside the checkout: from the packages in
# dist/, for ARM64 under QEMU, and through FetchContent from the commit at HEAD.
# The packages are unpacked into a temporary directory, so nothing is installed on the machine.
set -euo pipefail
checkout=$(cd "$(dirname "$0")/.." && pwd)
directory=$(mktemp -d)
aggregator_pid=
trap '[ -z "$aggregator_pid" ] || kill "$aggregator_pid"; rm -rf "$directory"' EXIT
cd "$directory"

get_credential_files() {
  echo "pki/$1/certificate.pem" "pki/$1/private_key.pem" "pki/$1/authority.pem"
}

# Sends two messages between the programs in the directory $1. $2 is the aggregator's exit status
# after SIGTERM, if that is not 0.
exchange_messages() {
  local aggregator_files gateway_files aggregator_output address status=0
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
  wait "$aggregator_pid" || status=$?
  aggregator_pid=
  test "$status" -eq "${2:-0}"
  test "$(grep -c '^gateway.example' <&"$aggregator_output")" -eq 2
  echo "$1: both messages were delivered"
}

# Builds the consumer into the directory $1 with the remaining arguments as CMake options.
build_consumer() {
  cmake -S consumer -B "$1" -G Ninja --log-level=WARNING --no-warn-unused-cli "${@:2}"
  cmake --build "$1" -- --quiet
}

# Unpacks the Debian packages of the directory $1 into the directory $2.
unpack_packages() {
  local package
  for package in "$1"/{libpullwire0.*,libpullwire-dev,pullwire}_*.deb; do
    dpkg-deb --extract "$package" "$2"
    test -f "$2/usr/share/doc/$(dpkg-deb --field "$package" Package)/copyright"
  done
}

# Writes the script $1, which runs the remaining arguments and then its own.
write_launcher() {
  mkdir -p "$(dirname "$1")"
  printf '#!/usr/bin/env bash\nexec %s"$@"\n' "$(printf '%q ' "${@:2}")" >"$1"
  chmod +x "$1"
}

# Fails unless the library $1 exports the C functions of the other arguments, and nothing internal.
check_exports() {
  nm --dynamic --defined-only --demangle --format=just-symbols "$1" >symbols
  diff <(grep -hPo '^(\w.* )?\Kpullwire_(?!sqlite_)\w+(?=\()' "${@:2}" | sort -u) \
    <(grep '^pullwire_' symbols | sort)
  if grep -Ev '^((typeinfo|typeinfo name|vtable) for )?pullwire(::|_)' symbols ||
    grep -E '^pullwire::(SenderCore|ReceiverCore|IntervalSet|sql::ConsumerWorker)' symbols; then
    echo "$1 exports the internal symbols above" >&2
    exit 1
  fi
}

cp -r "$checkout/.ci/consumer" .
cp -r "$checkout/examples" consumer
unpack_packages "$checkout/dist" root
apt-get install --simulate --quiet=2 "$checkout"/dist/*.deb
prefix=$directory/root/usr
"$prefix/bin/pullwire" cert ca
"$prefix/bin/pullwire" cert issue gateway.example aggregator.example
test -f "$prefix/lib/systemd/system/pullwire-receive.service"
dpkg-deb --control "$checkout"/dist/pullwire_*.deb control
for script in postinst prerm postrm; do
  test -x "control/$script"
done

# A file that is not named after its soname would replace the library of another ABI.
[[ $(realpath "$prefix/lib/libpullwire.so") == */"$(readlink "$prefix/lib/libpullwire.so")".* ]]

check_exports "$prefix/lib/libpullwire.so" "$prefix"/include/pullwire/c/*.h
check_exports "$prefix/lib/libpullwire_postgres.so" "$prefix"/include/pullwire/sql{,_driver}.h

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
read -ra flags < <(PKG_CONFIG_PATH=$prefix/lib/pkgconfig pkg-config --cflags --libs pullwire-postgres)
g++ -std=c++20 consumer/examples/ledger/minimal_aggregator.cpp -o pkg-config/ledger "${flags[@]}"

/usr/bin/python3 -m pip install --quiet --no-index --root-user-action=ignore --target wheel \
  "$checkout"/dist/*.whl
python=(env "PYTHONPATH=$directory/wheel" /usr/bin/python3)
"${python[@]}" -c 'import pullwire.sql'
write_launcher python/gateway "${python[@]}" consumer/examples/python/line_gateway.py
write_launcher python/aggregator "${python[@]}" consumer/examples/python/asyncio_aggregator.py
exchange_messages python 143

# The Go and Java examples as one group on PostgreSQL, through kills of both ends.
for program in gateway aggregator; do
  GO111MODULE=off GOPATH=$prefix/share/gocode:/usr/share/gocode PKG_CONFIG_PATH=$prefix/lib/pkgconfig \
    env --chdir "consumer/examples/go/$program" go build -o "$directory/go-$program"
done
LD_LIBRARY_PATH=$prefix/lib PULLWIRE_BIN_DIRECTORY=$prefix/bin PULLWIRE_GO_EXAMPLES=$directory \
  PULLWIRE_JAR=$(echo "$checkout"/dist/pullwire-*[0-9].jar) \
  PYTHONPATH=$checkout/tests/runtimes:$checkout/tests/support /usr/bin/python3 -B -m unittest test_group

# The first commands of the manual, which start a cluster.
PULLWIRE_BIN_DIRECTORY=$prefix/bin PYTHONPATH=$checkout/tests/manual:$checkout/tests/support \
  /usr/bin/python3 -B -m unittest test_first_steps

# Each end on ARM64, which protects packets with OpenSSL, meets the other on this machine.
unpack_packages "$checkout/dist/arm64" root-arm64
sysroot=$checkout/build/sysroot-arm64
aarch64-linux-gnu-gcc --sysroot="$sysroot" -shared -fPIC "$checkout/tests/support/qemu_shim.c" \
  -o qemu_shim.so
qemu=(qemu-aarch64 -L "$sysroot" -E "LD_LIBRARY_PATH=$directory/root-arm64/usr/lib"
  -E "LD_PRELOAD=$directory/qemu_shim.so")
build_consumer arm64 --toolchain "$checkout/cmake/arm64.cmake" -DPULLWIRE_COMPONENTS="sqlite;postgres" \
  -Dpullwire_DIR="$directory/root-arm64/usr/lib/cmake/pullwire"
for program in gateway aggregator; do
  mkdir "arm64-$program"
  cp shared/{gateway,aggregator} "arm64-$program"
  write_launcher "arm64-$program/$program" "${qemu[@]}" "arm64/$program"
  exchange_messages "arm64-$program"
done
"${qemu[@]}" root-arm64/usr/bin/pullwire cert issue arm64.example
# Their lists of dependencies are written by hand.
list_dependencies() {
  dpkg-deb --field "$1" Depends | grep -Po '(^|, )\K[^ ,]+' | grep -v ipsec-mb | sort
}
for package in "$checkout"/dist/arm64/*.deb; do
  name=$(dpkg-deb --field "$package" Package)
  diff <(list_dependencies "$checkout/dist/$name"_*.deb) <(list_dependencies "$package")
done

# A REQUIRED find_package of a disabled package is an error: the library must need none of these.
disabled_packages=()
for name in CLI11 GTest PostgreSQL Python SQLite3 benchmark nlohmann_json prometheus-cpp pybind11 \
  tomlplusplus; do
  disabled_packages+=("-DCMAKE_DISABLE_FIND_PACKAGE_$name=ON")
done
build_consumer fetch-content -DPULLWIRE_GIT_URL="file://$checkout" \
  -DPULLWIRE_GIT_TAG="$(git -C "$checkout" rev-parse HEAD)" "${disabled_packages[@]}"
exchange_messages fetch-content
