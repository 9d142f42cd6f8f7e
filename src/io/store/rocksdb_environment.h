#pragma once

#include <string>

namespace rocksdb {
struct Options;
class Status;
}  // namespace rocksdb

namespace quorumfs {

bool lacks_descriptor(const rocksdb::Status& status);

// Sets a file system that supports try_without_disk_reads(). It also makes flushes and compactions
// wait while the process has no free descriptor, because RocksDB refuses all writes
// after one of them has failed.
void install_file_system(rocksdb::Options& options);

// Sends RocksDB's warnings and errors about the store in `directory` to the process's log. Its own
// log file would abort the process after a failed write, in builds with assertions such as
// Debian's.
void redirect_info_log(rocksdb::Options& options, const std::string& directory);

// The stores of a process share RocksDB's background threads, and each uses at most one for flushes
// and one for compactions. This adds those two, so that a hung disk blocks only its own stores.
void add_background_threads(rocksdb::Options& options);

}  // namespace quorumfs
