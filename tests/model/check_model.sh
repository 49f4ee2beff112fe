#!/bin/sh
# Usage: check_model.sh [-DNAME[=VALUE]]...
# Searches every state of delivery.pml for a failed assertion, a deadlock or an endless cycle.
set -eu
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$(dirname "$0")"/*.pml "$work_directory"
cd "$work_directory"
spin "$@" -a delivery.pml
cc -w -DNP -DNOFAIR -DNOREDUCE -o pan pan.c
./pan -l -n -b -w24
