#pragma once

#include <random>
#include <string>
#include <vector>

#include "bench/expected_file.h"

namespace quorumfs::bench {

// The directories of a run. Directory i gets files in proportion to 1 / (i + 1)^zipf_exponent.
// Immutable, so threads can share it.
class DirectorySet {
 public:
  DirectorySet(const std::string& root, size_t directory_count, double zipf_exponent);

  const std::vector<std::string>& get_paths() const { return paths_; }
  // Returns a file with a new random seed and name, in a random directory.
  ExpectedFile choose_new_file(std::mt19937_64& random_engine, std::string_view extension,
                               uint32_t min_record_bytes, uint32_t max_record_bytes) const;

 private:
  std::vector<std::string> paths_;
  std::vector<double> cumulative_weights_;
};

}  // namespace quorumfs::bench
