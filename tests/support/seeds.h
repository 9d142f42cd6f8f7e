#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace quorumfs {

inline uint64_t read_test_variable(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

// Returns the seeds of a randomized test: QUORUMFS_SEED_COUNT (or `default_count`) consecutive
// values from QUORUMFS_FIRST_SEED (or 1).
inline std::vector<uint64_t> get_test_seeds(uint64_t default_count) {
  std::vector<uint64_t> seeds(read_test_variable("QUORUMFS_SEED_COUNT", default_count));
  std::iota(seeds.begin(), seeds.end(), read_test_variable("QUORUMFS_FIRST_SEED", 1));
  return seeds;
}

}  // namespace quorumfs
