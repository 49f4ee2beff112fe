#!/usr/bin/env bash
# Runs the 600 gateways of peak.toml, two bursts and a CUBIC flow through a real 400 Mbit/s queue in
# the lab's aggregator namespace: `pullwire ingress` (rule), or tbf (plain). Needs root.
# Usage: ingress-rule.sh rule|plain SEED OUTPUT_DIRECTORY
set -euo pipefail
cd "$(dirname "$0")/.."
programs=${PULLWIRE_BIN_DIRECTORY:-build/release/bin}
has_rule=false
queue_command='tc qdisc add dev router root tbf rate 400mbit burst 70kb limit 1mb'
if [ "$1" = rule ]; then
  has_rule=true
  queue_command="$programs/pullwire ingress install router --to 7400 --link-rate 400Mbit --link-buffer 1MiB"
fi

# `set_link` takes the emulated ingress queue out of the way; the receiver is not told of it.
"$programs/pullwire-lab" run scenarios/peak.toml --output "$3" --set "seed=$2" --competing-flow 0 \
  --gateways-per-process 50 --set duration_s=9 --set warmup_s=2 --set load.messages_per_s=600 \
  --set aggregators.link_mbit=400 --set aggregators.link_buffer_kib=1024 \
  --set "aggregators.ingress_rule=$has_rule" \
  --set 'events=[{at_s=0, kind="set_link", link_mbit=100000}, {at_s=3, every_s=4, kind="burst", size_kib=16}]' &
lab_pid=$!
until aggregator_pid=$(pgrep --parent "$lab_pid" --full ' aggregator '); do
  kill -0 "$lab_pid"
  sleep 0.05
done
exec {namespace}<"/proc/$aggregator_pid/ns/net"

# Arriving packets are forwarded through a veth pair before they are delivered.
nsenter "--net=/proc/self/fd/$namespace" sh -e >/dev/null <<SCRIPT
ip link add router type veth peer name host address 02:00:00:00:00:02
ip link set router up
ip link set host up
sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.host.rp_filter=0
# The kernel does not forward a TCP segment that it has already matched to a local socket.
sysctl -q net.ipv4.ip_early_demux=0
ip neighbour add 10.64.0.1 lladdr 02:00:00:00:00:02 dev router
ip route add 10.64.0.1 dev router table 10
$queue_command
ip rule add priority 1 iif host lookup local
ip rule add priority 2 not iif lo lookup 10
ip rule add priority 3 lookup local
ip rule delete priority 0
SCRIPT
status=0
wait "$lab_pid" || status=$?
if "$has_rule"; then
  nsenter "--net=/proc/self/fd/$namespace" "$programs/pullwire" ingress show router
else
  nsenter "--net=/proc/self/fd/$namespace" tc -statistics qdisc show dev router
fi
exit "$status"
