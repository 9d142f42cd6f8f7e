#include "replication/snapshot_server.h"

#include "replication/snapshot_page.h"

namespace quorumfs {
namespace {

// A backup reads all groups at once, so there is no limit for the whole node.
constexpr int kMaxSnapshotCountPerGroup = 64;
constexpr size_t kPageBytes = 256 << 10;
constexpr size_t kDigestPageBytes = 4 << 20;

size_t get_page_bytes(const proto::ReadSnapshotRequest& request) {
  // A backup has paused all partitions until their first pages arrive, so these have one record.
  if (request.is_linearizable() && request.snapshot_id() == 0) return 1;
  // A page of an incremental backup is split only after it has grown considerably.
  if (!request.known_records_hash().empty()) return 2 * kPageBytes;
  return request.omits_records() ? kDigestPageBytes : kPageBytes;
}

}  // namespace

Task<Result<uint64_t>> SnapshotServer::create_snapshot(RaftReplica& replica) {
  QFS_CO_RETURN_IF_ERROR(co_await replica.save_state());
  auto snapshot = std::make_shared<Snapshot>();
  QFS_CO_ASSIGN_OR_RETURN(const std::optional<std::string> value,
                          co_await storage_.get_disk().run([&, group_id = replica.get_group_id()] {
                            snapshot->reader = storage_.get_store().create_snapshot();
                            return snapshot->reader->get(get_descriptor_key(group_id));
                          }));
  const auto is_of_group = [&](const auto& item) {
    return item.second->descriptor.group_id() == replica.get_group_id();
  };
  if (std::ranges::count_if(snapshots_, is_of_group) >= kMaxSnapshotCountPerGroup &&
      std::erase_if(snapshots_, [&](const auto& item) {
        return is_of_group(item) && item.second->is_complete;
      }) == 0) {
    co_return make_error(ErrorCode::kOverloaded, "{} snapshots of group_id={} are open",
                         kMaxSnapshotCountPerGroup, replica.get_group_id());
  }
  if (!value || !snapshot->descriptor.ParseFromString(*value) || replica.is_stopped()) {
    co_return make_error(ErrorCode::kUnavailable, "the replica of group_id={} has stopped",
                         replica.get_group_id());
  }
  snapshot->descriptor.clear_raft_state();
  const uint64_t snapshot_id = runtime_.get_random() | 1;
  snapshots_[snapshot_id] = std::move(snapshot);
  co_return snapshot_id;
}

Task<Result<proto::ReadSnapshotResponse>> SnapshotServer::read_page(
    RaftReplica& replica, proto::ReadSnapshotRequest request, Deadline deadline) {
  uint64_t snapshot_id = request.snapshot_id();
  if (snapshot_id == 0) {
    if (request.is_linearizable()) {
      QFS_CO_RETURN_IF_ERROR(co_await replica.wait_for_read_barrier(deadline));
    }
    QFS_CO_ASSIGN_OR_RETURN(snapshot_id, co_await create_snapshot(replica));
  }
  const auto found = snapshots_.find(snapshot_id);
  if (found == snapshots_.end() || found->second->descriptor.group_id() != request.group_id()) {
    co_return make_error(ErrorCode::kNotFound, "snapshot_id={:016x} of group_id={} has expired",
                         snapshot_id, request.group_id());
  }
  const std::shared_ptr<Snapshot> snapshot = found->second;
  snapshot->expiry_time = runtime_.get_time() + raft::kMaxCatchUpInterruption;
  Result<proto::ReadSnapshotResponse> result = co_await storage_.get_disk().run([&] {
    return read_snapshot_page(*snapshot->reader, get_data_prefix(snapshot->descriptor.data_id()),
                              request, get_page_bytes(request));
  });
  QFS_CO_RETURN_IF_ERROR(storage_.check_result(result.map([](const auto&) {})));
  proto::ReadSnapshotResponse page = std::move(*result);
  page.set_snapshot_id(snapshot_id);
  page.set_lineage(snapshot->descriptor.lineage());
  *page.mutable_metadata() = snapshot->descriptor.applied();
  snapshot->is_complete = page.next_key().empty();
  if (snapshot->is_complete && request.snapshot_id() == 0) snapshots_.erase(snapshot_id);
  co_return page;
}

void SnapshotServer::drop_expired_snapshots() {
  std::erase_if(snapshots_,
                [&](const auto& item) { return item.second->expiry_time <= runtime_.get_time(); });
}

}  // namespace quorumfs
