#pragma once

#include <map>

#include "client/client.h"
#include "client/data/data_path.h"
#include "client/file_types.h"
#include "client/gone_file_table.h"
#include "client/lock_manager.h"
#include "client/metadata_session.h"
#include "client/outage_detector.h"
#include "client/reachability_monitor.h"
#include "client/volumes/quota_refusal_cache.h"
#include "client/write_window.h"

namespace quorumfs {

// Implements Client::write_file(): stripes, then one commit, under one deadline.
class FileWriter {
 public:
  FileWriter(Runtime& runtime, MetadataSession& session, DataPath& data_path,
             LockManager& lock_manager, OutageDetector& outage_detector,
             const ClientOptions& options);

  Task<Result<WriteResult>> write_file(FileHandle handle, uint64_t offset, Buffer data,
                                       WriteOptions write_options);
  GoneFileTable& get_gone_files() { return gone_files_; }

 private:
  struct Write {
    FileHandle handle;
    uint64_t offset = 0;
    Buffer data;
    WriteOptions options;
    // Present in a part of a longer write, which starts at `offset`: the extents of the parts so
    // far.
    std::vector<proto::Extent>* stored_extents = nullptr;
    bool is_last_part = true;
    // The last time at which the commit may be sent.
    Deadline data_deadline;
    Deadline commit_deadline;
  };

  // The storage nodes, or one partition.
  struct Target {
    Target(Runtime& runtime, const ClientOptions& options, std::string name,
           ReachabilityMonitor::Probe probe, Duration probe_timeout, Duration max_backoff);

    ReachabilityMonitor reachability;
    WriteWindow window;
    // For the writes that a partition's circuit breaker refuses.
    bool was_last_query_fast = false;
    TaskScope background_query;
  };

  void start_timeout(Write& write) const;
  Task<Result<WriteResult>> execute_in_parts(const Write& write, size_t part_length);
  Result<void> validate_write(const Write& write) const;
  Task<Result<WriteResult>> execute_write(Write& write);
  Task<void> query_unreachable_partition(FileHandle handle, Deadline deadline);
  // Errors: kUnavailable, kFileGone.
  Task<Result<void>> admit_to_unreachable_partition(const Write& write);
  Task<Result<WriteResult>> store_and_commit(Write& write);
  Task<Result<std::vector<proto::Extent>>> store_data(const Write& write);
  Task<Result<WriteResult>> commit_extents(const Write& write, std::vector<proto::Extent> extents);
  Duration compute_storage_target_latency() const;
  Target& get_partition(FileHandle handle);
  template <typename T>
  void record_outcome(Target& target, const Result<T>& result, TimePoint start_time,
                      Deadline deadline);
  Task<Result<void>> probe_partition(PartitionId partition_id, Deadline deadline);
  Task<Result<void>> probe_storage(Deadline deadline);

  Runtime& runtime_;
  MetadataSession& session_;
  DataPath& data_path_;
  LockManager& lock_manager_;
  OutageDetector& outage_detector_;
  GoneFileTable gone_files_{session_};
  QuotaRefusalCache quota_refusals_;
  const ClientOptions& options_;
  prometheus::Histogram& latency_histogram_;
  prometheus::Histogram& shard_round_histogram_ = runtime_.get_metrics().get_latency_histogram(
      "client_write_shards_seconds", "Time until the shards of a write were durable");
  prometheus::Histogram& commit_round_histogram_ = runtime_.get_metrics().get_latency_histogram(
      "client_write_commit_seconds", "Duration of successful commits of writes");
  prometheus::Counter& written_bytes_counter_;
  Semaphore pending_write_slots_;
  Target storage_;
  std::map<PartitionId, Target> partitions_;
};

}  // namespace quorumfs
