// KeyValueStore::list_files() and verify_file() for RocksDB. Both block.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace rocksdb {
class DB;
}

namespace quorumfs {

std::vector<std::string> list_rocksdb_files(rocksdb::DB& database);
Result<uint64_t> verify_rocksdb_file(rocksdb::DB& database, const std::string& name);

}  // namespace quorumfs
