#include "maintenance/operations/consistency_check.h"

#include <sys/stat.h>

#include "io/concurrent_loop.h"
#include "maintenance/operations/extent_check.h"
#include "maintenance/operations/namespace_check.h"
#include "maintenance/partition_calls.h"
#include "metadata/methods.h"

namespace quorumfs {

namespace {

// The first pass finds unreadable ranges, the second their files, and the third the files' paths.
constexpr int kMaxPassCount = 3;
// Lets the transactions that a pass has seen half done finish.
constexpr Duration kPassDelay = 1s;
constexpr size_t kConcurrentPartitionCount = 8;
constexpr size_t kConcurrentDirectoryCount = 16;

class ConsistencyCheck {
 public:
  ConsistencyCheck(RpcClient& rpc_client, GroupClient& group_client, ClusterView& view,
                   std::function<void(const ConsistencyReport&)> report_progress)
      : rpc_client_(rpc_client),
        group_client_(group_client),
        view_(view),
        report_progress_(std::move(report_progress)) {}

  Task<Result<ConsistencyReport>> run() {
    QFS_CO_ASSIGN_OR_RETURN(ConsistencyReport report, co_await run_pass());
    for (int pass = 1; pass < kMaxPassCount && !report.problems.empty(); ++pass) {
      co_await rpc_client_.get_runtime().sleep_for(kPassDelay);
      const auto earlier_problems = std::move(report.problems);
      QFS_CO_ASSIGN_OR_RETURN(report, co_await run_pass());
      std::erase_if(report.problems,
                    [&](const auto& entry) { return !earlier_problems.contains(entry.first); });
    }
    if (report.problems.empty()) co_return report;
    for (auto& [inode_id, description] : unreadable_files_) {
      report.add_problem("unreadable_file", std::to_string(inode_id), std::move(description));
    }
    co_return report;
  }

 private:
  Task<Result<ConsistencyReport>> run_pass() {
    bool has_dead_extents = false;
    const auto read_statistics = [&](PartitionId partition_id) -> Task<Result<void>> {
      QFS_CO_ASSIGN_OR_RETURN(
          const proto::PartitionStatistics statistics,
          co_await query_partition(group_client_, partition_id, kGetPartitionStatistics));
      has_dead_extents |= statistics.garbage_range_count() > 0;
      co_return Result<void>();
    };
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(view_, read_statistics));

    std::set<InodeId> named_inodes;
    for (const auto& entry : std::exchange(unreadable_files_, {})) named_inodes.insert(entry.first);
    ConsistencyReport report;
    NamespaceCheck names(group_client_, named_inodes);
    ExtentCheck extents(rpc_client_, group_client_, view_, unreadable_ranges_, report);
    Semaphore partition_slots(kConcurrentPartitionCount);
    const auto scan_partition = [&](PartitionId partition_id) -> Task<Result<void>> {
      const auto permit = co_await partition_slots.acquire();
      co_return co_await scan_inodes(partition_id, names, extents, report);
    };
    QFS_CO_RETURN_IF_ERROR(co_await run_for_all_partitions(view_, scan_partition));
    names.report_problems(report);
    QFS_CO_RETURN_IF_ERROR(co_await extents.check_segments(!has_dead_extents));

    unreadable_ranges_ = extents.get_unreadable_ranges();
    for (const auto& [inode_id, byte_count] : extents.get_unreadable_files()) {
      unreadable_files_[inode_id] = fmt::format("{} (inode {}): {} bytes cannot be read",
                                                names.get_path(inode_id), inode_id, byte_count);
    }
    co_return report;
  }

  Task<Result<void>> scan_inodes(PartitionId partition_id, NamespaceCheck& names,
                                 ExtentCheck& extents, ConsistencyReport& report) {
    proto::ScanInodesRequest request;
    request.set_limit(kMaxPageLength);
    while (true) {
      QFS_CO_ASSIGN_OR_RETURN(
          const proto::ScanInodesResponse page,
          co_await query_partition(group_client_, partition_id, kScanInodes, request));
      Result<void> outcome;
      const auto add_inode = [&](size_t index) -> Task<void> {
        if (!outcome) co_return;
        const proto::InodeAttributes& inode = page.inodes(static_cast<int>(index));
        ++(S_ISDIR(inode.mode()) ? report.directory_count : report.file_count);
        const Result<void> result = co_await names.add_inode(inode);
        if (!result) outcome = result;
      };
      co_await run_with_concurrency(page.inodes_size(), kConcurrentDirectoryCount, add_inode);
      QFS_CO_RETURN_IF_ERROR(outcome);
      QFS_CO_RETURN_IF_ERROR(co_await extents.add_files(page.inodes()));
      report_progress_(report);
      if (!page.has_more() || page.inodes().empty()) co_return Result<void>();
      request.set_start_inode_id(page.inodes().rbegin()->inode_id() + 1);
    }
  }

  RpcClient& rpc_client_;
  GroupClient& group_client_;
  ClusterView& view_;
  std::function<void(const ConsistencyReport&)> report_progress_;
  // From the previous pass.
  ExtentCheck::SegmentRanges unreadable_ranges_;
  std::map<InodeId, std::string> unreadable_files_;
};

}  // namespace

Task<Result<ConsistencyReport>> check_consistency(
    RpcClient& rpc_client, GroupClient& group_client, ClusterView& cluster_view,
    std::function<void(const ConsistencyReport&)> report_progress) {
  co_return co_await ConsistencyCheck(rpc_client, group_client, cluster_view,
                                      std::move(report_progress))
      .run();
}

}  // namespace quorumfs
