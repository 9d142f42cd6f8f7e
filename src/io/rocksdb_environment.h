#pragma once

namespace rocksdb {
struct Options;
}

namespace quorumfs {

// RocksDB refuses all writes after one failed flush or compaction. This changes `options` so that
// those wait for up to a minute if the process has no free descriptor. Reads still fail at once,
// because they may run on the event loop, which has to close the other descriptors.
void enable_waiting_for_descriptors(rocksdb::Options& options);

}  // namespace quorumfs
