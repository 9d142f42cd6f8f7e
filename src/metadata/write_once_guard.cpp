#include "metadata/write_once_guard.h"

#include "protocol/writer_timing.h"

namespace quorumfs {

bool WriteOnceGuard::must_keep_expired_writers(const Runtime& runtime, uint64_t term) {
  const TimePoint now = runtime.get_time();
  const Duration offset = Duration(runtime.get_wall_time_ns()) - now.time_since_epoch();
  if (term != term_ || std::chrono::abs(offset - wall_clock_offset_) > kWriterRenewalInterval) {
    term_ = term;
    wall_clock_offset_ = offset;
    clock_start_time_ = now;
  }
  return now < clock_start_time_ + kWriterTimeout;
}

}  // namespace quorumfs
