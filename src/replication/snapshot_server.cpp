#include "replication/snapshot_server.h"

#include "common/key_encoding.h"

namespace quorumfs {
namespace {

// A backup reads all groups at once, so there is no limit for the whole node.
constexpr int kMaxSnapshotCountPerGroup = 64;
constexpr size_t kPageBytes = 256 << 10;
constexpr size_t kRecordOverheadBytes = 16;

Result<void> fill_page(const KeyValueReader& reader, uint64_t data_id, std::string_view start_key,
                       size_t page_bytes, proto::ReadSnapshotResponse& page) {
  const std::string prefix = get_data_prefix(data_id);
  size_t byte_count = 0;
  proto::KeyValueRecordList list;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    key.remove_prefix(prefix.size());
    if (byte_count >= page_bytes) {
      page.set_next_key(std::string(key));
      return false;
    }
    proto::KeyValueRecord& record = *list.add_records();
    record.set_key(std::string(key));
    record.set_value(std::string(value));
    byte_count += key.size() + value.size() + kRecordOverheadBytes;
    return true;
  };
  QFS_RETURN_IF_ERROR(
      reader.scan(encode_key(prefix, start_key), get_prefix_end(prefix), add_record));
  page.set_encoded_records(list.SerializeAsString());
  return {};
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
  // A backup has paused all partitions until their first pages arrive, so these have one record.
  const size_t page_bytes =
      request.is_linearizable() && request.snapshot_id() == 0 ? 1 : kPageBytes;
  proto::ReadSnapshotResponse page;
  page.set_snapshot_id(snapshot_id);
  page.set_lineage(snapshot->descriptor.lineage());
  *page.mutable_metadata() = snapshot->descriptor.applied();
  QFS_CO_RETURN_IF_ERROR(storage_.check_result(co_await storage_.get_disk().run([&] {
    return fill_page(*snapshot->reader, snapshot->descriptor.data_id(), request.start_key(),
                     page_bytes, page);
  })));
  snapshot->is_complete = page.next_key().empty();
  if (snapshot->is_complete && request.snapshot_id() == 0) snapshots_.erase(snapshot_id);
  co_return page;
}

void SnapshotServer::drop_expired_snapshots() {
  std::erase_if(snapshots_,
                [&](const auto& item) { return item.second->expiry_time <= runtime_.get_time(); });
}

}  // namespace quorumfs
