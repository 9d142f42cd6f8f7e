#include "client/write_lease_set.h"

#include "metadata/methods.h"

namespace quorumfs {
namespace {

// The commit is a small part of a longer write's time.
constexpr uint64_t kMaxLeasedWriteLength = 1 << 20;
constexpr Duration kFileRetention = 10s;
constexpr Duration kSuspensionDuration = 10s;

Task<void> run_lease(std::shared_ptr<WriteLease> lease) { co_await lease->run_commits(); }

}  // namespace

WriteLeaseSet::WriteLeaseSet(RpcClient& rpc_client, GroupClient& group_client, DataPath& data_path)
    : runtime_(rpc_client.get_runtime()),
      group_client_(group_client),
      data_path_(data_path),
      recall_subscription_(rpc_client.subscribe_to_notifications(
          kRecallWriteLease, std::bind_front(&WriteLeaseSet::handle_recall, this))),
      tasks_(runtime_) {}

Task<std::unique_ptr<WriteLease::Append>> WriteLeaseSet::start_append(FileHandle handle,
                                                                      uint64_t offset,
                                                                      uint64_t length) {
  const std::shared_ptr<WriteLease> lease = find_lease(handle);
  if (lease == nullptr) co_return nullptr;
  // The entry stays while its lease exists.
  File& file = files_.at(handle);
  const bool is_appendable =
      length <= kMaxLeasedWriteLength && co_await lease->wait_until_appendable(offset);
  if (!is_appendable || file.size > kMaxFileSize - length) {
    lease->start_release();
    file.backoff_end_time = runtime_.get_time() + kWriteLeaseBackoff;
    co_return nullptr;
  }
  auto append = std::make_unique<WriteLease::Append>(lease, length);
  file.size = append->get_stripe().file_offset + length;
  file.last_write_time = runtime_.get_time();
  co_return append;
}

std::shared_ptr<WriteLease> WriteLeaseSet::request_lease(proto::CommitWrite& commit) {
  const auto found = files_.find({commit.inode_id(), commit.generation()});
  if (found == files_.end()) return nullptr;
  File& file = found->second;
  const proto::Extent& extent = commit.extents(0);
  if (!file.lease.expired() ||
      runtime_.get_time() < std::max(file.backoff_end_time, suspension_end_time_) ||
      extent.length() > kMaxLeasedWriteLength ||
      (!commit.is_append() && commit.offset() != file.size)) {
    return nullptr;
  }
  std::vector<std::shared_ptr<const OpenSegment>> segments = data_path_.list_recent_segments();
  // A segment of an earlier epoch may be closed.
  std::erase_if(segments, [&](const auto& segment) {
    return get_segment_epoch(segment->segment_id) < get_segment_epoch(extent.segment_id());
  });
  auto lease = std::make_shared<WriteLease>(runtime_, group_client_, commit.inode_id(), segments);
  *commit.mutable_requested_lease() = lease->make_request();
  file.lease = lease;
  return lease;
}

void WriteLeaseSet::record_commit(FileHandle handle, const WriteResult& result,
                                  std::shared_ptr<WriteLease> granted_lease) {
  forget_idle_files();
  const auto [entry, is_new] = files_.try_emplace(handle);
  File& file = entry->second;
  file.last_write_time = runtime_.get_time();
  if (!is_new && result.offset != file.size) {
    file.backoff_end_time = file.last_write_time + kWriteLeaseBackoff;
  }
  file.size = result.file_size;
  if (granted_lease == nullptr) return;
  granted_lease->record_grant(result);
  tasks_.spawn(run_lease(std::move(granted_lease)));
}

void WriteLeaseSet::suspend_leases() {
  const TimePoint now = runtime_.get_time();
  if (now >= suspension_end_time_) start_releases();
  suspension_end_time_ = now + kSuspensionDuration;
}

Task<bool> WriteLeaseSet::release_leases(Deadline deadline) {
  start_releases();
  return tasks_.join(deadline);
}

void WriteLeaseSet::start_releases() {
  for (const auto& [handle, file] : files_) {
    if (const auto lease = file.lease.lock()) lease->start_release();
  }
}

std::shared_ptr<WriteLease> WriteLeaseSet::find_lease(FileHandle handle) const {
  const auto found = files_.find(handle);
  return found == files_.end() ? nullptr : found->second.lease.lock();
}

void WriteLeaseSet::handle_recall(const proto::WriteLeaseId& id) {
  for (auto entry = files_.lower_bound({id.inode_id(), 0});
       entry != files_.end() && entry->first.inode_id == id.inode_id(); ++entry) {
    const auto lease = entry->second.lease.lock();
    if (lease != nullptr && lease->get_lease_id() == id.lease_id()) lease->start_release();
  }
}

void WriteLeaseSet::forget_idle_files() {
  const TimePoint now = runtime_.get_time();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kFileRetention;
  std::erase_if(files_, [&](const auto& entry) {
    return entry.second.lease.expired() && now - entry.second.last_write_time > kFileRetention;
  });
}

}  // namespace quorumfs
