#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <vector>

#include "client/metadata_cache.h"
#include "client/write_lease_set.h"

namespace quorumfs {

// Sends the extent queries that are issued in one iteration of the event loop as one request per
// partition. A query never joins a request that was sent before it, which could miss a write (P4).
class ExtentQueryBatcher {
 public:
  ExtentQueryBatcher(Runtime& runtime, MetadataSession& session, MetadataCache& cache,
                     const WriteLeaseSet& write_leases, bool prefers_any_replica);

  // Returns a page without `error`. Errors: kFileGone, kIsDirectory, kUnavailable.
  Task<Result<proto::ExtentPage>> fetch_page(proto::ExtentQuery query, Deadline deadline);

 private:
  struct Destination {
    PartitionId partition_id = 0;
    // Only the leader grants them.
    bool requests_read_leases = false;

    auto operator<=>(const Destination&) const = default;
  };
  struct Batch {
    proto::ReadExtentsRequest request;
    Deadline deadline;
    Result<proto::ReadExtentsResponse> response;
    Event finished;
  };

  Task<Result<proto::ExtentPage>> fetch_committed_page(proto::ExtentQuery query, Deadline deadline);
  void send_open_batches();
  Task<void> send_batch(Destination destination, std::shared_ptr<Batch> batch);
  bool should_request_read_lease(InodeId inode_id);

  Runtime& runtime_;
  MetadataSession& session_;
  MetadataCache& cache_;
  const WriteLeaseSet& write_leases_;
  const bool prefers_any_replica_;
  // The files that recently got no lease, and until when they are not asked for again.
  absl::flat_hash_set<InodeId> unleased_inode_ids_;
  TimePoint lease_retry_time_;
  std::map<Destination, std::shared_ptr<Batch>> open_batches_;
  Callback send_callback_{[this] { send_open_batches(); }};
  TaskScope scope_;
};

}  // namespace quorumfs
