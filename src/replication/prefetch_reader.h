#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/key_encoding.h"
#include "io/store/key_value_store.h"

namespace quorumfs {

// Reads a replica's records only to load their blocks into the cache, on any thread. It does not
// see buffered changes and ignores errors, so a result may only select further reads.
class PrefetchReader {
 public:
  PrefetchReader(const KeyValueReader& store, std::string_view prefix)
      : store_(store), prefix_(prefix) {}

  std::optional<std::string> load_record(std::string_view key) const {
    return store_.get(encode_key(prefix_, key)).value_or(std::nullopt);
  }

  // Loads the first record in [begin, end).
  void load_range_start(std::string_view begin, std::string_view end) const {
    std::ignore = store_.scan_interruptibly(
        encode_key(prefix_, begin), encode_key(prefix_, end), [](auto, auto) { return false; },
        [](auto) { return false; });
  }

 private:
  const KeyValueReader& store_;
  std::string_view prefix_;
};

}  // namespace quorumfs
