#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "client/circuit_breaker.h"
#include "client/client_options.h"
#include "client/data/congestion_window.h"
#include "client/data/data_path.h"
#include "client/file_types.h"
#include "client/lock_manager.h"
#include "client/metadata_session.h"

namespace quorumfs {

// Implements Client::write_file(): stripes, then one commit, under one deadline.
class FileWriter {
 public:
  FileWriter(Runtime& runtime, MetadataSession& session, DataPath& data_path,
             LockManager& lock_manager, const ClientOptions& options);

  Task<Result<WriteResult>> write_file(FileHandle handle, uint64_t offset, Buffer data,
                                       SetIdBits set_id_bits);
  // Makes later writes to `handle` fail without a request. The oldest records are dropped.
  void remember_file_gone(FileHandle handle);

 private:
  struct Write {
    FileHandle handle;
    uint64_t offset = 0;
    Buffer data;
    SetIdBits set_id_bits = SetIdBits::kKeep;
    // The last time at which the commit may be sent.
    Deadline data_deadline;
    Deadline commit_deadline;
  };

  struct Partition {
    Partition(FileWriter& writer, PartitionId partition_id);

    CircuitBreaker breaker;
    // A write holds its permit from before its shards until the end of its commit.
    CongestionWindow window;
  };

  struct CommitPermits {
    CongestionWindow::Permit partition;
    CongestionWindow::Permit all_partitions;
  };

  Duration get_timeout() const;
  Duration get_commit_reserve() const;
  Result<void> validate_write(const Write& write) const;
  Result<void> check_file_exists(FileHandle handle) const;
  Task<Result<WriteResult>> execute_write(const Write& write);
  Task<Result<std::vector<proto::Extent>>> store_data(const Write& write);
  Task<Result<WriteResult>> commit_extents(const Write& write, std::vector<proto::Extent> extents,
                                           const CommitPermits& permits);
  Partition& get_partition(FileHandle handle);
  template <typename T>
  void record_outcome(CircuitBreaker& breaker, const Result<T>& result, TimePoint start_time,
                      Deadline deadline);
  Task<Result<void>> probe_storage(Deadline deadline);

  Runtime& runtime_;
  MetadataSession& session_;
  DataPath& data_path_;
  LockManager& lock_manager_;
  const ClientOptions& options_;
  prometheus::Histogram& latency_histogram_;
  prometheus::Counter& written_bytes_counter_;
  uint32_t pending_write_count_ = 0;
  absl::flat_hash_set<FileHandle> gone_handles_;
  std::deque<FileHandle> gone_handles_by_age_;
  CircuitBreaker storage_breaker_;
  // Shrinks only while the leaders are saturated. A client can have too few writes per partition
  // for the windows of `partitions_` to keep a short queue.
  CongestionWindow all_partitions_window_;
  std::map<PartitionId, Partition> partitions_;
};

}  // namespace quorumfs
