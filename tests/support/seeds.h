#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace quorumfs {

// Returns the seeds of a randomized test: QUORUMFS_SEED_COUNT (or `default_count`) consecutive
// values from QUORUMFS_FIRST_SEED (or 1).
inline std::vector<uint64_t> get_test_seeds(uint64_t default_count) {
  const auto read_variable = [](const char* name, uint64_t default_value) -> uint64_t {
    const char* value = std::getenv(name);
    return value == nullptr ? default_value : std::stoull(value);
  };
  std::vector<uint64_t> seeds(read_variable("QUORUMFS_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_variable("QUORUMFS_FIRST_SEED", 1));
  return seeds;
}

}  // namespace quorumfs
