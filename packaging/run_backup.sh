#!/bin/sh
# Writes a metadata backup into DIRECTORY. Only after a success, it deletes the earlier ones whose
# retention has ended.
set -eu

if [ $# -ne 2 ]; then
  echo "usage: run_backup.sh DIRECTORY RETAIN_HOURS" >&2
  exit 1
fi
directory=$1
retain_hours=$2
retain_minutes=$((retain_hours * 60))

quorumfs admin backup "$directory/metadata-$(date -u +%Y%m%dT%H%M%SZ)" --retain-hours "$retain_hours"
find "$directory/" -maxdepth 1 -type f -name 'metadata-????????T??????Z*' -mmin "+$retain_minutes" -delete
