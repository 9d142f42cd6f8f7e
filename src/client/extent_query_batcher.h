#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <vector>

#include "client/metadata_session.h"

namespace quorumfs {

// Sends the extent queries that are issued in one iteration of the event loop as one request per
// partition. A query never joins a request that was sent before it, which could miss a write (P4).
class ExtentQueryBatcher {
 public:
  ExtentQueryBatcher(Runtime& runtime, MetadataSession& session);

  // Returns a page without `error`. Errors: kFileGone, kIsDirectory, kUnavailable.
  Task<Result<proto::ExtentPage>> fetch_page(proto::ExtentQuery query, Deadline deadline);

 private:
  struct Destination {
    PartitionId partition_id = 0;
    bool prefers_any_replica = false;

    auto operator<=>(const Destination&) const = default;
  };
  struct Batch {
    proto::ReadExtentsRequest request;
    Deadline deadline;
    Result<proto::ReadExtentsResponse> response;
    Event finished;
  };

  void send_open_batches();
  Task<void> send_batch(Destination destination, std::shared_ptr<Batch> batch);
  bool was_recently_queried(InodeId inode_id);

  Runtime& runtime_;
  MetadataSession& session_;
  // The files for which a leader has answered a query, and when the set is next emptied.
  absl::flat_hash_set<InodeId> queried_inode_ids_;
  TimePoint next_reset_time_;
  std::map<Destination, std::shared_ptr<Batch>> open_batches_;
  Callback send_callback_{[this] { send_open_batches(); }};
  TaskScope scope_;
};

}  // namespace quorumfs
