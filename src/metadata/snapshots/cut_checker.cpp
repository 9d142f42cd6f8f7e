#include "metadata/snapshots/cut_checker.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "metadata/partition_service.h"
#include "metadata/snapshots/snapshot_operations.h"

namespace quorumfs {
namespace {

constexpr Duration kMinCheckTimeout = 100ms;
// A mutation with less time left may need all of it for a failover.
constexpr Duration kMinRemainingTime = 700ms;

}  // namespace

Task<void> CutChecker::check_mutation(proto::PartitionCommand& command, Deadline deadline) {
  if (!find_unchecked_volume(partition_.get_tables(), command)) co_return;
  const SnapshotId round_id = partition_.get_tables().header.snapshot_round().round_id();
  const TimePoint now = partition_.get_runtime().get_time();
  // With a fixed timeout, no round would succeed while partition 0 is distant or busy.
  if (std::exchange(timed_round_id_, round_id) != round_id)
    check_timeout_ = 2 * std::exchange(max_check_duration_, 0s);
  bool is_checked = cut_id_ >= round_id;
  if (!is_checked && deadline - now >= kMinRemainingTime) {
    const Duration max_timeout = deadline - now - kMinRemainingTime + kMinCheckTimeout;
    is_checked =
        co_await refresh_cut_id(now + std::clamp(check_timeout_, kMinCheckTimeout, max_timeout));
    max_check_duration_ = std::max(max_check_duration_, partition_.get_runtime().get_time() - now);
  }
  command.set_cut_id(cut_id_);
  command.set_skips_cut_check(!is_checked);
  if (is_checked) command.set_checked_cut_id(round_id);
}

Task<bool> CutChecker::refresh_cut_id(Deadline deadline) {
  const uint64_t first_valid_query = started_query_count_ + 1;
  while (is_query_running_ && last_successful_query_ < first_valid_query) {
    if (!co_await query_finished_.wait(deadline)) co_return false;
  }
  if (last_successful_query_ >= first_valid_query) co_return true;

  const uint64_t query_number = ++started_query_count_;
  is_query_running_ = true;
  const absl::Cleanup end_query = [this] {
    is_query_running_ = false;
    query_finished_.notify_all();
  };
  const Result<proto::GetCutResponse> response =
      co_await partition_.get_context().group_client.call(kCatalogPartitionId, kGetCut, {},
                                                          deadline, {.is_read_only = true});
  if (!response) co_return false;
  cut_id_ = std::max(cut_id_, response->cut_id());
  last_successful_query_ = query_number;
  co_return true;
}

}  // namespace quorumfs
