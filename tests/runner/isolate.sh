#!/bin/sh
# Usage: isolate.sh DIRECTORY COMMAND...
# Runs COMMAND with a private network, /run and TMPDIR. It must be root, in new network and mount
# namespaces. TMPDIR is DIRECTORY, with an ext4 file system in memory: no other process can delay
# its fsync, and unlike tmpfs it checks the alignment of O_DIRECT.
set -eu
export TMPDIR="$1"
shift

ip link set lo up
mount -t tmpfs -o mode=755 run /run
mkdir -m 1777 /run/lock

mount -t tmpfs -o size=100% image "$TMPDIR"
/usr/sbin/mkfs.ext4 -q -b 4096 -E assume_storage_prezeroed=1 "$TMPDIR/image" 64G >/dev/null
# discard returns the memory of deleted files.
mount -o loop,discard "$TMPDIR/image" "$TMPDIR"
chmod 1777 "$TMPDIR"
exec "$@"
