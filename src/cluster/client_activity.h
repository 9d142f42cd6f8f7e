#pragma once

#include <algorithm>
#include <cmath>

#include "common/time.h"
#include "proto/activity.pb.h"
#include "proto/common.pb.h"
#include "rpc/method.h"

namespace quorumfs {

// An active client sends its activity to one node at this interval.
inline constexpr Duration kActivityInterval = 5s;

inline constexpr Method<proto::ClientActivity, proto::Empty> kReportActivity{110, "report_activity",
                                                                             Access::kClient};
// Returns the last report of each client that reported to this node in the last interval.
inline constexpr Method<proto::Empty, proto::ClientActivityList> kGetActivity{111, "get_activity",
                                                                              Access::kClient};

inline constexpr double kLatencyBucketsPerDoubling = 8;

inline uint32_t get_latency_bucket(Duration latency) {
  const double microseconds = std::max(1.0, to_seconds(latency) * 1e6);
  return static_cast<uint32_t>(std::ceil(kLatencyBucketsPerDoubling * std::log2(microseconds)));
}

inline double get_bucket_upper_bound_ms(uint32_t bucket) {
  return std::exp2(bucket / kLatencyBucketsPerDoubling) / 1000;
}

}  // namespace quorumfs
