#!/bin/bash
# Builds the variants of the write path experiments as /tmp/variants/NAME.
set -e
cat tools/*packages.txt | sort -u >/tmp/packages.txt; tools/install_packages.sh /tmp/packages.txt >/dev/null
apt-get install -y --no-install-recommends fio g++ linux-perf libmimalloc2.0 libjemalloc2 liburing-dev >/dev/null
mkdir -p /tmp/variants; cmake --preset release >/dev/null
build_variant() { ninja -C build/release quorumfs | tail -n 20; cp build/release/quorumfs /tmp/variants/$1; }
build_variant epoll
cp scratch/{event_loop.*,tcp_network.cpp,local_disk.cpp} src/io/; build_variant asio
sed -i '1i #define BOOST_ASIO_HAS_IO_URING\n#define BOOST_ASIO_DISABLE_EPOLL' src/io/{event_loop,tcp_network,local_disk}.cpp
build_variant asio_uring
write_wrapper() { printf '#!/bin/sh\nexec env %s /tmp/variants/epoll "$@"\n' "$2" >/tmp/variants/$1; chmod +x /tmp/variants/$1; }
mimalloc=LD_PRELOAD=libmimalloc.so.2
write_wrapper mi $mimalloc
write_wrapper je LD_PRELOAD=libjemalloc.so.2
for io in aio uring inline shared; do write_wrapper $io "$mimalloc QUORUMFS_JOURNAL_IO=$io"; done
write_wrapper poll "$mimalloc QUORUMFS_POLL_US=500"
write_wrapper five "$mimalloc QUORUMFS_VOTER_COUNT=5"
for depth in 1 2; do write_wrapper depth$depth "$mimalloc QUORUMFS_TRANSFER_DEPTH=$depth"; done
