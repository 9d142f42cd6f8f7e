#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

namespace quorumfs::bench {
namespace {

constexpr int kSignificantBits = 8;

uint64_t get_bucket_upper_bound(uint64_t value) {
  const int dropped_bits = std::max(0, static_cast<int>(std::bit_width(value)) - kSignificantBits);
  return value | ((uint64_t{1} << dropped_bits) - 1);
}

}  // namespace

void Histogram::record(Duration latency) {
  const uint64_t latency_us =
      std::chrono::ceil<std::chrono::microseconds>(std::max(latency, Duration(0))).count();
  ++counts_by_upper_bound_[get_bucket_upper_bound(latency_us)];
  ++count_;
  max_us_ = std::max(max_us_, latency_us);
}

void Histogram::merge(const Histogram& other) {
  for (const auto& [upper_bound, count] : other.counts_by_upper_bound_) {
    counts_by_upper_bound_[upper_bound] += count;
  }
  count_ += other.count_;
  max_us_ = std::max(max_us_, other.max_us_);
}

uint64_t Histogram::get_quantile_us(double quantile) const {
  const double rank = std::ceil(quantile * static_cast<double>(count_));
  uint64_t cumulative_count = 0;
  for (const auto& [upper_bound, count] : counts_by_upper_bound_) {
    cumulative_count += count;
    if (static_cast<double>(cumulative_count) >= rank) return std::min(upper_bound, max_us_);
  }
  return max_us_;
}

void to_json(nlohmann::json& json, const Histogram& histogram) {
  json = {{"count", histogram.count_},
          {"min_us", histogram.get_quantile_us(0)},
          {"p50_us", histogram.get_quantile_us(0.5)},
          {"p99_us", histogram.get_quantile_us(0.99)},
          {"p999_us", histogram.get_quantile_us(0.999)},
          {"max_us", histogram.max_us_},
          {"buckets", histogram.counts_by_upper_bound_}};
}

void from_json(const nlohmann::json& json, Histogram& histogram) {
  histogram = {};
  json.at("max_us").get_to(histogram.max_us_);
  for (const auto& [upper_bound, count] :
       json.at("buckets").get<std::vector<std::pair<uint64_t, uint64_t>>>()) {
    histogram.counts_by_upper_bound_[upper_bound] += count;
    histogram.count_ += count;
  }
}

}  // namespace quorumfs::bench
