#!/bin/sh
# Writes a metadata backup into DIRECTORY. Only after a success, it deletes the earlier ones whose
# retention has ended, and that no other backup needs as its base.
set -eu

if [ $# -ne 2 ] || [ -z "$1" ] || ! expr "x$2" : 'x[0-9][0-9]*$' >/dev/null; then
  echo "usage: run_backup.sh DIRECTORY RETAIN_HOURS" >&2
  exit 1
fi
directory=$1
retain_hours=$2
# Unlike the shell's arithmetic, expr reads 036 as a decimal number.
retain_minutes=$(expr "$retain_hours" \* 60)

quorumfs admin backup "$directory/metadata-$(date -u +%Y%m%dT%H%M%SZ)" --retain-hours "$retain_hours"
find "$directory/" -maxdepth 1 -type f -name 'metadata-????????T??????Z*' -mmin "+$retain_minutes" \
  -exec quorumfs admin prune-backups {} +
