#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

#include "common/time.h"

namespace quorumfs::bench {

// A mergeable latency histogram with 128 buckets per power of two of microseconds. Only non-empty
// buckets are stored.
class Histogram {
 public:
  void record(Duration latency);
  void merge(const Histogram& other);

  uint64_t get_count() const { return count_; }
  uint64_t get_max_us() const { return max_us_; }
  // Returns the upper bound of the bucket that holds the nearest-rank quantile: never below the
  // exact value, and at most 0.8% above it. Returns 0 if the histogram is empty.
  uint64_t get_quantile_us(double quantile) const;

  // The percentile fields are for readers; parsing uses only "buckets" and "max_us".
  friend void to_json(nlohmann::json& json, const Histogram& histogram);
  friend void from_json(const nlohmann::json& json, Histogram& histogram);

 private:
  absl::btree_map<uint64_t, uint64_t> counts_by_upper_bound_;
  uint64_t count_ = 0;
  uint64_t max_us_ = 0;
};

}  // namespace quorumfs::bench
