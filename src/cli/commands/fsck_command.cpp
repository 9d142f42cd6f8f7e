#include <thread>

#include "cli/cluster_command.h"
#include "cli/output.h"
#include "io/runtime/cross_thread.h"
#include "maintenance/operations/consistency_check.h"

namespace quorumfs {
namespace {

constexpr Duration kProgressInterval = 5s;

void print_json_report(const ConsistencyReport& report) {
  Json problems = Json::array();
  for (const auto& [identity, problem] : report.problems) {
    problems.push_back({{"kind", problem.kind}, {"description", problem.description}});
  }
  Json volumes = Json::array();
  for (const auto& [volume_id, counters] : report.volume_usage) {
    volumes.push_back({{"volume_id", volume_id},
                       {"used_bytes", counters.byte_count},
                       {"inode_count", counters.inode_count}});
  }
  print_json({{"directory_count", report.directory_count},
              {"file_count", report.file_count},
              {"snapshot_count", report.snapshot_count},
              {"extent_count", report.extent_count},
              {"extent_bytes", report.extent_bytes},
              {"referenced_segment_count", report.referenced_segment_count},
              {"degraded_segment_count", report.degraded_segment_count},
              {"volumes", std::move(volumes)},
              {"problems", std::move(problems)}});
}

void print_text_report(const ConsistencyReport& report) {
  for (const auto& [identity, problem] : report.problems) {
    fmt::print("{}: {}\n", problem.kind, problem.description);
  }
  fmt::print("Checked {} directories, {} files, {} extents and {} segments: {} problems.\n",
             report.directory_count, report.file_count, report.extent_count,
             report.referenced_segment_count, report.problems.size());
  if (report.snapshot_count > 0)
    fmt::print("The check included {} snapshots.\n", report.snapshot_count);
  if (report.degraded_segment_count > 0) {
    fmt::print("{} segments are readable but lack shards; see `quorumfs backfill wait`.\n",
               report.degraded_segment_count);
  }
}

class FsckCommand final : public ClusterCommand {
  void add_command_options(CLI::App& app) override {
    add_json_flag(app, is_json_);
    app.add_option("--jobs", job_count_, "Partitions to check at once, each on its own thread")
        ->check(CLI::Range(1, 1024))
        ->capture_default_str();
  }

  Task<Result<void>> run_on_cluster(ClusterConnection& cluster) override {
    TaskScope progress(cluster.loop);
    progress.spawn(print_progress(cluster.loop));
    Semaphore job_slots(job_count_);
    const auto checker = [&](PartitionId partition_id,
                             const CheckSuspects& suspects) -> Task<Result<PartitionFindings>> {
      const auto permit = co_await job_slots.acquire();
      co_return co_await check_on_thread(cluster.loop, partition_id, suspects);
    };
    QFS_CO_ASSIGN_OR_RETURN(const ConsistencyReport report,
                            co_await check_consistency(cluster.rpc_client, cluster.group_client,
                                                       cluster.view, checker));
    is_json_ ? print_json_report(report) : print_text_report(report);
    if (report.problems.empty()) co_return Result<void>();
    co_return make_error(ErrorCode::kCorruption, "fsck found {} problems; the first is {}",
                         report.problems.size(), report.problems.begin()->second.kind);
  }

  Task<void> print_progress(EventLoop& loop) const {
    while (true) {
      co_await loop.sleep_for(kProgressInterval);
      fmt::print(stderr, "{} inodes scanned...\n", scanned_inode_count_.load());
    }
  }

  Task<Result<PartitionFindings>> check_on_thread(EventLoop& loop, PartitionId partition_id,
                                                  const CheckSuspects& suspects) {
    PartitionFindings findings;
    const auto run_check = [&](ClusterConnection& cluster) -> Task<Result<void>> {
      QFS_CO_ASSIGN_OR_RETURN(findings, co_await check_partition(cluster.group_client, partition_id,
                                                                 suspects, scanned_inode_count_));
      co_return Result<void>();
    };
    std::jthread thread;
    const auto start_thread = [&](Completion<Result<void>> complete) {
      thread = std::jthread([&, complete = std::move(complete)] {
        complete(run_with_connection(get_config_path(), Access::kClient, run_check));
      });
    };
    QFS_CO_RETURN_IF_ERROR(co_await wait_for_completion<Result<void>>(loop, start_thread));
    co_return findings;
  }

  bool is_json_ = false;
  uint32_t job_count_ = 8;
  std::atomic<uint64_t> scanned_inode_count_ = 0;
};

const CommandRegistration<FsckCommand> kRegistration{
    "fsck", "Check the namespace, extents and shards against each other"};

}  // namespace
}  // namespace quorumfs
