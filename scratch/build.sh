#!/bin/bash
# Builds the variants of the write path experiments as /tmp/variants/NAME.
set -e
(cat tools/packages.txt; printf '%s\n' fio g++ liburing-dev libgtest-dev libgmock-dev librapidcheck-dev) | sort -u >/tmp/packages.txt
tools/install_packages.sh /tmp/packages.txt >/dev/null
mkdir -p /tmp/variants; cmake --preset release >/dev/null
ninja -C build/release quorumfs | tail -n 20; cp build/release/quorumfs /tmp/variants/default
write_wrapper() { printf '#!/bin/sh\nexec env %s /tmp/variants/default "$@"\n' "$2" >/tmp/variants/$1; chmod +x /tmp/variants/$1; }
write_wrapper five QUORUMFS_VOTER_COUNT=5
write_wrapper inline_replies QUORUMFS_REPLY_BATCH=1000000
write_wrapper threaded QUORUMFS_THREADED_SOCKETS=1
write_wrapper ring QUORUMFS_RING_SENDS=1
