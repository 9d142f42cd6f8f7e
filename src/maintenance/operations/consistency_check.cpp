#include "maintenance/operations/consistency_check.h"

#include "maintenance/operations/lease_migration_check.h"
#include "maintenance/operations/segment_check.h"
#include "maintenance/operations/snapshot_check.h"
#include "maintenance/operations/volume_check.h"
#include "maintenance/partition_calls.h"

namespace quorumfs {

namespace {

// The first pass finds unreadable ranges, the second their files, and the third the files' paths.
constexpr int kMaxPassCount = 3;
// Lets the transactions that a pass has seen half done finish.
constexpr Duration kPassDelay = 1s;

void merge_findings(PartitionFindings& total, PartitionFindings part,
                    const CheckSuspects& suspects) {
  total.report.directory_count += part.report.directory_count;
  total.report.file_count += part.report.file_count;
  total.report.extent_count += part.report.extent_count;
  total.report.extent_bytes += part.report.extent_bytes;
  for (const auto& [volume_id, counters] : part.report.volume_usage)
    total.report.volume_usage[volume_id] += counters;
  total.report.problems.merge(part.report.problems);
  for (const auto& [identity, duplicate] : part.report.problems)
    total.report.problems.at(identity).ranges.add(duplicate.ranges);
  total.names.merge_inodes(std::move(part.names), suspects.inode_ids);
  for (const auto& [segment_id, range] : part.segment_bounds) {
    Range& bounds = total.segment_bounds.try_emplace(segment_id, range).first->second;
    bounds = {std::min(bounds.begin, range.begin), std::max(bounds.end, range.end)};
  }
  std::ranges::move(part.suspect_extents, std::back_inserter(total.suspect_extents));
}

// A segment's problem persists if any of its ranges does, because deletions remove the others.
void erase_transient_problems(const ConsistencyReport& earlier_report, ConsistencyReport& report) {
  for (auto& [identity, problem] : std::exchange(report.problems, {})) {
    const auto earlier = earlier_report.problems.find(identity);
    if (earlier == earlier_report.problems.end()) continue;
    problem.ranges = problem.ranges.get_intersection(earlier->second.ranges);
    if (earlier->second.ranges.empty() || !problem.ranges.empty())
      report.problems[identity] = std::move(problem);
  }
}

class ConsistencyCheck {
 public:
  ConsistencyCheck(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view,
                   PartitionChecker checker)
      : rpc_client_(rpc_client),
        group_client_(group_client),
        view_(view),
        checker_(std::move(checker)) {}

  Task<Result<ConsistencyReport>> run() {
    QFS_CO_ASSIGN_OR_RETURN(ConsistencyReport report, co_await run_pass());
    for (int pass = 1; pass < kMaxPassCount && !report.problems.empty(); ++pass) {
      co_await rpc_client_.get_runtime().sleep_for(kPassDelay);
      const ConsistencyReport earlier_report = std::move(report);
      QFS_CO_ASSIGN_OR_RETURN(report, co_await run_pass());
      erase_transient_problems(earlier_report, report);
    }
    if (report.problems.empty()) unreadable_files_.clear();
    if (const Result<void> result = co_await check_leases_migrated(group_client_, view_); !result)
      report.add_problem("unsettled_write_lease", "", result.error().message);
    for (auto& [version, description] : unreadable_files_) {
      report.add_problem(version.second ? "unreadable_snapshot_file" : "unreadable_file",
                         std::to_string(version.first), std::move(description));
    }
    co_return report;
  }

 private:
  // An inode, and whether only snapshots have the data.
  using FileVersion = std::pair<InodeId, bool>;

  Task<Result<ConsistencyReport>> run_pass() {
    PartitionFindings total;
    const auto add_partition = [&](PartitionId partition_id) -> Task<Result<void>> {
      QFS_CO_ASSIGN_OR_RETURN(PartitionFindings part, co_await checker_(partition_id, suspects_));
      merge_findings(total, std::move(part), suspects_);
      co_return Result<void>();
    };
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(view_, add_partition));
    total.names.report_problems(total.report);
    QFS_CO_ASSIGN_OR_RETURN(
        const proto::VolumeList catalog,
        co_await query_partition(group_client_, kCatalogPartitionId, kListVolumes));
    for (const VolumeProblem& problem : find_volume_problems(total.names, catalog)) {
      total.report.add_problem(problem.kind, problem.description, problem.description);
    }
    for (const auto& [volume_id, usage] : total.report.volume_usage) {
      QFS_CO_RETURN_IF_ERROR(
          co_await check_snapshot_namespaces(group_client_, volume_id, total.report));
    }
    QFS_CO_ASSIGN_OR_RETURN(suspects_.unreadable_ranges,
                            co_await check_segments(rpc_client_, group_client_, view_,
                                                    std::move(total.segment_bounds), total.report));

    std::map<FileVersion, uint64_t> unreadable_byte_counts;
    for (const SuspectExtent& suspect : total.suspect_extents) {
      if (has_overlap(suspects_.unreadable_ranges, suspect.extent)) {
        unreadable_byte_counts[{suspect.inode_id, suspect.is_preserved}] += suspect.extent.length();
      }
    }
    unreadable_files_.clear();
    suspects_.inode_ids.clear();
    for (const auto& [version, byte_count] : unreadable_byte_counts) {
      const auto [inode_id, is_preserved] = version;
      suspects_.inode_ids.insert(inode_id);
      unreadable_files_[version] =
          fmt::format("{} (inode {}): {} bytes {}cannot be read", total.names.get_path(inode_id),
                      inode_id, byte_count, is_preserved ? "that only snapshots have " : "");
    }
    co_return std::move(total.report);
  }

  RpcClient& rpc_client_;
  GroupClient& group_client_;
  ClusterView& view_;
  PartitionChecker checker_;
  // Both are from the previous pass.
  CheckSuspects suspects_;
  std::map<FileVersion, std::string> unreadable_files_;
};

}  // namespace

Task<Result<ConsistencyReport>> check_consistency(RpcClient& rpc_client, GroupClient& group_client,
                                                  ClusterView& cluster_view,
                                                  PartitionChecker checker) {
  std::atomic<uint64_t> scanned_inode_count = 0;
  if (!checker) {
    checker = [&](PartitionId partition_id, const CheckSuspects& suspects) {
      return check_partition(group_client, partition_id, suspects, scanned_inode_count);
    };
  }
  co_return co_await ConsistencyCheck(rpc_client, group_client, cluster_view, std::move(checker))
      .run();
}

}  // namespace quorumfs
