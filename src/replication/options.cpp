#include "replication/options.h"

#include "io/disk/journal_format.h"
#include "replication/replica.h"

namespace quorumfs {
namespace {

constexpr uint64_t kMaxValue = uint64_t{1} << 40;

Result<void> check_range(std::string_view key, uint64_t value, uint64_t minimum,
                         uint64_t maximum = kMaxValue) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "replication.{}={} must be between {} and {}", key,
                    value, minimum, maximum);
}

}  // namespace

Result<void> validate_replication_options(const ReplicationOptions& options) {
  const uint64_t heartbeat_ms = options.heartbeat_interval / 1ms;
  const uint64_t election_ms = options.election_timeout / 1ms;
  QFS_RETURN_IF_ERROR(check_range("heartbeat_interval_ms", heartbeat_ms, 1, 10'000));
  QFS_RETURN_IF_ERROR(check_range("election_timeout_ms", election_ms, 3 * heartbeat_ms, 60'000));
  QFS_RETURN_IF_ERROR(
      check_range("takeover_timeout_ms", options.takeover_timeout / 1ms, 0, election_ms));
  QFS_RETURN_IF_ERROR(
      check_range("lazy_follower_delay_ms", options.lazy_follower_delay / 1ms, 0, heartbeat_ms));
  QFS_RETURN_IF_ERROR(check_range("max_batches_in_flight", options.max_batches_in_flight, 1, 64));
  QFS_RETURN_IF_ERROR(check_range("max_batch_bytes", options.max_batch_bytes, 1, kMaxCommandBytes));
  QFS_RETURN_IF_ERROR(check_range("journal_bytes", options.journal_bytes, kMinJournalBytes));
  QFS_RETURN_IF_ERROR(
      check_range("restart_reserve_bytes", options.restart_reserve_bytes, 0, 256 << 20));
  QFS_RETURN_IF_ERROR(check_range("write_buffer_bytes", options.write_buffer_bytes, 1));
  QFS_RETURN_IF_ERROR(check_range("retained_log_bytes", options.retained_log_bytes, 1));
  QFS_RETURN_IF_ERROR(check_range("max_pending_proposals", options.max_pending_proposals, 1));
  return check_range("max_background_proposals", options.max_background_proposals, 1);
}

}  // namespace quorumfs
