#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/store/key_value_store.h"

namespace quorumfs {

using KeyPredicate = std::function<bool(std::string_view key)>;

// The contents of a KeyValueStore on a SimulatedDisk.
struct SimulatedStoreData {
  using Entries = std::map<std::string, std::string, std::less<>>;
  struct Update {
    KeyValueUpdate::Kind kind;
    std::string key;
    std::string value;
  };

  // Makes the first `batch_count` unflushed batches durable and forgets the others.
  void persist_batches(size_t batch_count);

  Entries current;
  Entries durable;
  std::vector<std::vector<Update>> unflushed_batches;
  uint64_t write_count = 0;
  // If set, a get or scan that reaches a key for which it returns true fails with kCorruption.
  KeyPredicate is_key_unreadable;
};

// `count_operation` decides whether a write or flush succeeds, and `is_key_uncached` whether a
// reader from create_reader() has a cache miss.
std::unique_ptr<KeyValueStore> open_simulated_store(std::shared_ptr<SimulatedStoreData> data,
                                                    std::function<Result<void>()> count_operation,
                                                    KeyPredicate is_key_uncached);

}  // namespace quorumfs
