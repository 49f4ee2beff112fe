#!/bin/sh
# Usage: check_model.sh delivery|eviction [-DNAME[=VALUE]]...
# Searches every state of a model for a failed assertion or a deadlock, and delivery.pml also for an
# endless cycle.
set -eu
model=$1
shift
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$(dirname "$0")"/*.pml "$work_directory"
cd "$work_directory"
spin "$@" -a "$model.pml"
if [ "$model" = delivery ]; then
  cc -w -DNP -DNOFAIR -DNOREDUCE -o pan pan.c
  ./pan -l -n -b -w24
else
  cc -w -DSAFETY -DBFS -o pan pan.c
  ./pan -n -w24
fi
