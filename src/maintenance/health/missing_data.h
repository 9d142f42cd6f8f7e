#pragma once

#include <algorithm>

#include "common/time.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// Fragment bytes that no reachable node holds at their newest location.
struct MissingData {
  // Selects the figures of repair instead of those of backfill.
  bool is_sealed = false;
  uint64_t byte_count = 0;
  uint64_t segment_count = 0;
  Duration age{0};
};

inline void add_missing_data(const MissingData& missing, proto::MaintenanceStatus& status) {
  const uint64_t age_ms = missing.age / 1ms;
  if (missing.is_sealed) {
    status.set_repair_bytes(status.repair_bytes() + missing.byte_count);
    status.set_repair_segment_count(status.repair_segment_count() + missing.segment_count);
    status.set_oldest_repair_age_ms(std::max(status.oldest_repair_age_ms(), age_ms));
  } else {
    status.set_debt_bytes(status.debt_bytes() + missing.byte_count);
    status.set_debt_segment_count(status.debt_segment_count() + missing.segment_count);
    status.set_oldest_debt_age_ms(std::max(status.oldest_debt_age_ms(), age_ms));
  }
}

}  // namespace quorumfs
