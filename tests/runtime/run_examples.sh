#!/bin/sh
# Runs the minimal gateway against the minimal aggregator. Usage: run_examples.sh BIN_DIRECTORY
set -eu
programs=$1
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
"$programs/pullwire" cert ca
"$programs/pullwire" cert issue aggregator gateway

mkfifo output
"$programs/example-aggregator" pki/aggregator/certificate.pem pki/aggregator/private_key.pem \
  pki/authority.pem 127.0.0.1:0 >output &
aggregator_pid=$!
trap 'kill "$aggregator_pid"; rm -rf "$directory"' EXIT
exec 3<output
read -r _ _ address <&3

outcomes=$(printf 'one\ntwo\n' | "$programs/example-gateway" pki/gateway/certificate.pem \
  pki/gateway/private_key.pem pki/authority.pem aggregator "$address")
test "$outcomes" = "$(printf 'line 1: delivered\nline 2: delivered')"
test "$(head -n 2 <&3)" = "$(printf 'gateway: one\ngateway: two')"

trap 'rm -rf "$directory"' EXIT
kill "$aggregator_pid"
wait "$aggregator_pid"
