#!/bin/sh
# Runs the fuzzers of the `fuzz` preset in parallel, one core each, and fails if any finds a bug.
# Usage: run.sh SECONDS [NAME...]
# Corpora, logs and failing inputs stay in build/fuzz/output/NAME.
set -eu
cd "$(dirname "$0")/.."

run_fuzzer() {
  output_directory=build/fuzz/output/$1
  mkdir -p "$output_directory/corpus"
  if [ "$1" = scenario ]; then
    cp scenarios/*.toml "$output_directory/corpus"
  fi
  if ! "build/fuzz/bin/fuzz-$1" -max_total_time="$duration" -max_len=4096 -len_control=10 \
    -timeout=30 -rss_limit_mb=2048 -malloc_limit_mb=256 -artifact_prefix="$output_directory/" \
    "$output_directory/corpus" >"$output_directory/log" 2>&1; then
    tail -n 60 "$output_directory/log"
    return 1
  fi
  echo "$1: $(grep DONE "$output_directory/log")"
}

duration=$1
shift
if [ $# -eq 0 ]; then
  for source in fuzz/*_fuzzer.cpp; do
    set -- "$@" "$(basename "$source" _fuzzer.cpp)"
  done
fi
process_ids=
for name in "$@"; do
  run_fuzzer "$name" &
  process_ids="$process_ids $!"
done
status=0
for process_id in $process_ids; do
  wait "$process_id" || status=1
done
exit $status
