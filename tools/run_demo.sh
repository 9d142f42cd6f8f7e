#!/usr/bin/env bash
# Starts a local cluster, runs a short verified night with slow nodes and a cleanup, and stops it.
# Usage: run_demo.sh QUORUMFS_BINARY
set -euo pipefail

quorumfs=$1
# /tmp may be in memory, which would hide the cost of a durable write.
cluster_directory=$(mktemp --directory /var/tmp/quorumfs-demo.XXXXXX)
trap '"$quorumfs" cluster down "$cluster_directory" && rm -rf "$cluster_directory"' EXIT

night_options=(--config "$cluster_directory/cluster.toml" --slow-percent 1 --retention 4)
if (exec 3<>/dev/fuse) 2>/dev/null &&
    "$quorumfs" cluster up "$cluster_directory" --mounts 2 --mount-options hard; then
  (
    # The set-up of docs/farm.md.
    export QUORUMFS_CONFIG=$cluster_directory/cluster.toml
    set -x
    "$quorumfs" volume create /show
    "$quorumfs" volume set /show --bytes 1G
    "$quorumfs" write-once on /show
    dd if=/dev/urandom of="$cluster_directory/mnt0/show/0001.exr" bs=8K count=2048
    cmp "$cluster_directory"/mnt{0,1}/show/0001.exr
    "$quorumfs" volume usage /show
  )
  for index in 0 1; do
    night_options+=(--mount "$cluster_directory/mnt$index"
                    --mount-pid "$(cat "$cluster_directory/run/client.$index.pid")")
  done
else
  echo "FUSE is unavailable on this machine, so the night runs through the library."
  "$quorumfs" cluster up "$cluster_directory" --mounts 0
fi
"$quorumfs" bench night "${night_options[@]}"
