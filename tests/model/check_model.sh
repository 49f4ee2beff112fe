#!/bin/sh
# Usage: check_model.sh -DFAULT_COUNT=N [-DMODEL=cancellation] [-DMUTANT=NAME] [-DNAME[=VALUE]]...
# Searches every state of the model for a failed assertion, and prints the steps to it.
# CFLAGS is passed to the compiler.
set -eu
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$(dirname "$0")"/*.pml "$work_directory"
cd "$work_directory"
mutant=$(printf '%s\n' "$@" | sed -n 's/^-DMUTANT=//p')
# Spin runs the preprocessor through a shell, which would interpret the | in a value.
printf '%s\n' "$@" | sed 's/^-D/#define /; s/=/ /' >search.pml
grep -oh '\<IS([A-Z_]*)' ./*.pml | sort -u |
  sed "s/^IS($mutant)/#define $mutant 1/; s/^IS(\(.*\))/#define \1 0/" >>search.pml
model=$(printf '%s\n' "$@" | sed -n 's/^-DMODEL=//p')
echo "#include \"${model:-delivery}.pml\"" >>search.pml
spin -a search.pml
# shellcheck disable=SC2086
cc -w -DSAFETY -DNOREDUCE -DHC4 ${CFLAGS:-} -o pan pan.c
./pan -n -b -w22
if [ -e search.pml.trail ]; then
  ./pan -S | grep '^[a-z_]*(.*)$'
fi
