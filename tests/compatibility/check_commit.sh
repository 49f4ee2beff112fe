#!/bin/sh
# Builds COMMIT, and runs the programs of build/release against it.
# Usage: check_commit.sh COMMIT
set -eu
cd "$(dirname "$0")/../.."

commit=$(git rev-parse --verify "${1:?usage: check_commit.sh COMMIT}^{commit}")
directory=$PWD/build/compatibility/$commit
mkdir -p "$directory"
git archive "$commit" | tar --extract --directory "$directory"
(
  cd "$directory"
  cmake --preset release -DCMAKE_COMPILE_WARNING_AS_ERROR=OFF
  cmake --build --preset release --parallel "${JOBS:-$(nproc)}" \
    --target pullwire_command durable_gateway sqlite_aggregator
)
PULLWIRE_BIN_DIRECTORY=$PWD/build/release/bin PULLWIRE_OTHER_TREE=$directory \
  PYTHONPATH=tests/support:tests/compatibility python3 -B -m unittest --verbose mixed_versions
