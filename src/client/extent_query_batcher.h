#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/metadata_session.h"
#include "client/write_lease_set.h"

namespace quorumfs {

// Sends the extent queries that are issued in one iteration of the event loop as one request per
// partition. A query never joins a request that was sent before it, which could miss a write (P4).
class ExtentQueryBatcher {
 public:
  ExtentQueryBatcher(Runtime& runtime, MetadataSession& session, const WriteLeaseSet& write_leases,
                     bool prefers_any_replica);

  // Returns a page without `error`. Errors: kFileGone, kIsDirectory, kUnavailable.
  Task<Result<proto::ExtentPage>> fetch_page(proto::ExtentQuery query, Deadline deadline);

 private:
  struct Batch {
    proto::ReadExtentsRequest request;
    Deadline deadline;
    Result<proto::ReadExtentsResponse> response;
    Event finished;
  };

  Task<Result<proto::ExtentPage>> fetch_committed_page(proto::ExtentQuery query, Deadline deadline);
  void send_open_batches();
  Task<void> send_batch(PartitionId partition_id, std::shared_ptr<Batch> batch);

  Runtime& runtime_;
  MetadataSession& session_;
  const WriteLeaseSet& write_leases_;
  const bool prefers_any_replica_;
  std::map<PartitionId, std::shared_ptr<Batch>> open_batches_;
  Callback send_callback_{[this] { send_open_batches(); }};
  TaskScope scope_;
};

}  // namespace quorumfs
