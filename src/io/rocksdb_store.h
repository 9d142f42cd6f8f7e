#pragma once

#include <memory>
#include <string>

#include "io/key_value_store.h"

namespace quorumfs {

Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory);

}  // namespace quorumfs
