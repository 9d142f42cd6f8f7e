#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/key_value_store.h"

namespace quorumfs {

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
  // If set, a get or scan that reaches a key for which it returns true fails with kCorruption.
  std::function<bool(std::string_view key)> is_key_unreadable;
};

// `count_operation` decides whether a write or flush succeeds.
std::unique_ptr<KeyValueStore> open_simulated_store(std::shared_ptr<SimulatedStoreData> data,
                                                    std::function<Result<void>()> count_operation);

}  // namespace quorumfs
