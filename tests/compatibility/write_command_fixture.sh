#!/bin/sh
# Writes the directories that tests/command/test_released_directories.py opens, into the working
# directory. It must have pki/ with credentials for gw1 and agg.
# Usage: write_command_fixture.sh PULLWIRE_COMMAND ARCHIVE
set -eu
pullwire=$1
address=127.0.0.1:7499

send_files() {
  "$pullwire" send --credentials=pki/gw1 --to=$address --receiver-name=agg --outbox=out "$@"
}

mkdir spool
for name in delivered small large; do
  echo $name >spool/$name
done
head --bytes=10M /dev/zero >>spool/large
# An archive keeps whole seconds only.
touch --date=@1700000000 spool/*

"$pullwire" receive --credentials=pki/agg --listen=$address --directory=inbox --audit=audit &
send_files spool/delivered
kill $!
wait $!
# Without a receiver, the files stay in the outbox and the command fails.
if send_files --timeout=2s spool/small spool/large; then
  exit 1
fi
tar --create --gzip --file "$2" audit inbox out spool
