#include "metadata/spill_policy.h"

#include <algorithm>
#include <set>

#include "cluster/partition_counts.h"
#include "io/runtime/task_scope.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

constexpr Duration kSamplingInterval = 500ms;
constexpr uint32_t kSampledPartitionCount = 8;
// A partition may have this many times the mean rate of the others without spilling.
constexpr double kToleratedImbalance = 1.25;
// The change of the spill fraction per interval, per unit of relative excess.
constexpr double kFractionGain = 0.4;
// A spilled file costs its directory's partition four more log entries (create and unlink).
constexpr uint64_t kMinCommitsPerFile = 5;
// A burst begins when this many clients have created files in one interval.
constexpr size_t kBurstClientCount = 64;
// A token per spilled file, so that files with few commits are not spilled for long.
constexpr uint64_t kMaxBurstTokenCount = 16384;
constexpr double kBurstTokensPerSecond = 64;

}  // namespace

SpillPolicy::SpillPolicy(Runtime& runtime, Partition& partition, GroupClient& group_client,
                         const ClusterView& cluster_view, uint64_t commit_rate_threshold)
    : runtime_(runtime),
      partition_(partition),
      group_client_(group_client),
      cluster_view_(cluster_view),
      partition_id_(partition.get_tables().partition_id),
      commit_rate_threshold_(commit_rate_threshold),
      burst_limiter_(kBurstTokensPerSecond, kMaxBurstTokenCount) {}

Task<void> SpillPolicy::track_load() {
  double target_rate = commit_rate_threshold_;
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    const uint64_t start_commit_count = partition_.get_applied_commit_count();
    const uint64_t start_inode_counter = partition_.get_tables().header.next_inode_counter();
    co_await runtime_.sleep_for(kSamplingInterval);
    const uint64_t commit_count = partition_.get_applied_commit_count() - start_commit_count;
    const uint64_t file_count =
        partition_.get_tables().header.next_inode_counter() - start_inode_counter;
    commit_rate_ = commit_count / to_seconds(runtime_.get_time() - start_time);
    creating_client_ids_.clear();

    if (commit_rate_threshold_ == 0 || commit_count < kMinCommitsPerFile * file_count) {
      spill_fraction_ = 0;
      continue;
    }
    if (commit_rate_ > commit_rate_threshold_) {
      target_rate = std::max(commit_rate_threshold_,
                             kToleratedImbalance * co_await sample_other_partitions());
    }
    const double excess = (commit_rate_ - target_rate) / std::max(commit_rate_, target_rate);
    spill_fraction_ = std::clamp(spill_fraction_ + kFractionGain * excess, 0.0, 1.0);
  }
}

Task<double> SpillPolicy::sample_other_partitions() {
  const uint32_t partition_count = get_allocatable_partition_count(*cluster_view_.get_map());
  std::set<PartitionId> sampled_ids;
  while (sampled_ids.size() + 1 < std::min(partition_count, kSampledPartitionCount + 1)) {
    const PartitionId partition_id = runtime_.get_random_below(partition_count);
    if (partition_id != partition_id_) sampled_ids.insert(partition_id);
  }
  std::vector<Task<Result<proto::PartitionStatistics>>> calls;
  calls.reserve(sampled_ids.size());
  for (const PartitionId partition_id : sampled_ids) {
    calls.push_back(group_client_.call(partition_id, kGetPartitionStatistics, {},
                                       runtime_.get_time() + kSamplingInterval,
                                       {.is_read_only = true}));
  }
  const auto responses = co_await run_all(std::move(calls));

  std::vector<PartitionId> target_ids;
  double total_rate = 0;
  auto response = responses.begin();
  for (const PartitionId partition_id : sampled_ids) {
    // A partition that does not answer counts as being as busy as this one.
    const double rate = *response ? (*response)->commit_rate() : commit_rate_;
    if (rate < commit_rate_) target_ids.push_back(partition_id);
    if (!*response) std::erase(target_ids_, partition_id);
    total_rate += rate;
    ++response;
  }
  // Without targets, all files of the next interval would stay, whatever `spill_fraction_` is.
  if (!target_ids.empty()) target_ids_ = std::move(target_ids);
  co_return sampled_ids.empty() ? commit_rate_ : total_rate / sampled_ids.size();
}

bool SpillPolicy::try_acquire_burst_token(uint64_t client_id) {
  if (creating_client_ids_.size() < kBurstClientCount) {
    creating_client_ids_.insert(client_id);
    return false;
  }
  return commit_rate_threshold_ > 0 && burst_limiter_.try_acquire_token(runtime_.get_time());
}

PartitionId SpillPolicy::choose_partition(uint64_t client_id) {
  constexpr uint64_t kResolution = 1024;
  if (spill_fraction_ > 0 && !target_ids_.empty() &&
      runtime_.get_random_below(kResolution) < spill_fraction_ * kResolution) {
    return target_ids_[runtime_.get_random_below(target_ids_.size())];
  }
  return try_acquire_burst_token(client_id)
             ? runtime_.get_random_below(get_allocatable_partition_count(*cluster_view_.get_map()))
             : partition_id_;
}

}  // namespace quorumfs
