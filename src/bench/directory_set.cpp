#include "bench/directory_set.h"

#include <algorithm>
#include <cmath>

namespace quorumfs::bench {

DirectorySet::DirectorySet(const std::string& root, size_t directory_count, double zipf_exponent) {
  double total_weight = 0;
  for (size_t index = 0; index < directory_count; ++index) {
    paths_.push_back(fmt::format("{}/shot{}", root, index));
    total_weight += std::pow(static_cast<double>(index + 1), -zipf_exponent);
    cumulative_weights_.push_back(total_weight);
  }
}

ExpectedFile DirectorySet::choose_new_file(std::mt19937_64& random_engine,
                                           std::string_view extension, uint32_t min_record_bytes,
                                           uint32_t max_record_bytes) const {
  const double weight =
      std::uniform_real_distribution<double>(0, cumulative_weights_.back())(random_engine);
  const size_t index =
      std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin();
  const uint64_t seed = random_engine();
  return {.path = fmt::format("{}/{:016x}.{}", paths_[index], seed, extension),
          .content = {seed, min_record_bytes, max_record_bytes}};
}

}  // namespace quorumfs::bench
