#include "client/write_lease_set.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

// Bounds the work of recovery after this client has failed.
constexpr size_t kMaxLeaseCount = 256;
constexpr Duration kMaxRecallBackoff = 2min;

prometheus::Counter& get_fallback_counter(Runtime& runtime, const std::string& reason) {
  return runtime.get_metrics().get_counter("client_write_lease_fallbacks_total",
                                           "Writes that waited for a log entry",
                                           {{"reason", reason}});
}

Error make_loss_error(const WriteLease& lease) {
  return {ErrorCode::kCorruption,
          fmt::format("storage nodes have lost the last writes to inode_id={}, up to offset {}",
                      lease.get_inode_id(), lease.get_acknowledged_size())};
}

}  // namespace

WriteLeaseSet::WriteLeaseSet(RpcClient& rpc_client, GroupClient& group_client, DataPath& data_path,
                             const ClaimReporter& claims, bool is_enabled)
    : runtime_(rpc_client.get_runtime()),
      claims_(claims),
      is_enabled_(is_enabled),
      context_{runtime_,
               group_client,
               data_path,
               renewal_slots_,
               runtime_.get_metrics().get_counter("client_leased_writes_total",
                                                  "Writes that were acknowledged in one round"),
               get_fallback_counter(runtime_, "renewal"),
               get_fallback_counter(runtime_, "release")},
      unleased_write_counter_(get_fallback_counter(runtime_, "no_lease")),
      recall_subscription_(rpc_client.subscribe_to_notifications(
          kRecallWriteLease, std::bind_front(&WriteLeaseSet::handle_recall, this))),
      tasks_(runtime_) {}

bool WriteLeaseSet::can_append(FileHandle handle, uint64_t offset, uint64_t length) const {
  const std::shared_ptr<File> file = find_file(handle.inode_id);
  return file != nullptr && file->lease != nullptr && file->generation == handle.generation &&
         file->lease->can_append(offset, length);
}

bool WriteLeaseSet::can_append_in_one_round(FileHandle handle, uint64_t offset,
                                            uint64_t length) const {
  return can_append(handle, offset, length) && !find_lease(handle.inode_id)->has_blocked_write();
}

std::unique_ptr<WriteLease::Append> WriteLeaseSet::start_append(FileHandle handle, uint64_t offset,
                                                                uint64_t length) {
  if (!can_append(handle, offset, length)) return nullptr;
  return std::make_unique<WriteLease::Append>(find_lease(handle.inode_id), length);
}

std::unique_ptr<WriteLeaseHold> WriteLeaseSet::hold_lease(FileHandle handle, uint64_t offset) {
  std::shared_ptr<WriteLease> lease = find_lease(handle.inode_id);
  if (!can_append(handle, offset, /*length=*/0) || lease->is_release_requested()) return nullptr;
  return std::make_unique<WriteLeaseHold>(std::move(lease));
}

Task<void> WriteLeaseSet::wait_for_grant(InodeId inode_id, Deadline deadline) {
  if (const std::shared_ptr<File> file = find_file(inode_id)) {
    co_await file->grant_finished.wait_until([&] { return !file->is_grant_pending; }, deadline);
  }
}

Task<Result<proto::MutationResponse>> WriteLeaseSet::send_mutation(proto::MutationRequest request,
                                                                   Deadline send_deadline,
                                                                   MutationSender send) {
  const InodeId inode_id = find_mutated_handle(request).value_or(FileHandle()).inode_id;
  if (const std::shared_ptr<WriteLease> lease = find_lease(inode_id)) {
    if (request.has_commit_write() && lease->is_active()) {
      // The lease could not take this write, and probably cannot take the next ones.
      files_.at(inode_id)->backoff_end_time = runtime_.get_time() + kWriteLeaseBackoff;
    }
    lease->start_release();
    if (!co_await lease->wait_until_ended(send_deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "partition {} has not ended the write lease of inode_id={}",
                           get_inode_partition(inode_id), inode_id);
    }
    // This write could turn the lost bytes into a hole.
    if (request.has_commit_write() && lease->has_lost_writes()) {
      files_.erase(inode_id);
      co_return Failure(make_loss_error(*lease));
    }
  }
  if (is_enabled_ && request.has_commit_write()) {
    co_return co_await send_commit(std::move(request), send);
  }
  if (is_enabled_ && S_ISREG(request.create_inode().mode())) {
    co_return co_await send_creation(std::move(request), send);
  }
  co_return co_await send(std::move(request));
}

Task<Result<proto::MutationResponse>> WriteLeaseSet::send_creation(proto::MutationRequest request,
                                                                   const MutationSender& send) {
  Task<Result<proto::MutationResponse>> creation =
      expects_writes_to_new_files_ ? send_with_lease_request(std::move(request), send)
                                   : send(std::move(request));
  Result<proto::MutationResponse> response = co_await creation;
  if (response && !response->is_created() && response->attributes().size() == 0) {
    File& file = *add_file(response->attributes().inode_id());
    file.size = 0;
    file.is_sequential = true;
  }
  co_return response;
}

Task<Result<proto::MutationResponse>> WriteLeaseSet::send_commit(proto::MutationRequest request,
                                                                 const MutationSender& send) {
  const proto::CommitWrite& commit = request.commit_write();
  const std::shared_ptr<File> file = add_file(commit.inode_id());
  // Another commit in flight could recall the lease.
  const bool requests_lease = file->is_sequential && file->commit_count == 0 &&
                              runtime_.get_time() >= file->backoff_end_time &&
                              commit.extents_size() == 1 &&
                              (commit.is_append() || commit.offset() == file->size);
  ++file->commit_count;
  file->is_grant_pending |= requests_lease;
  const absl::Cleanup end_commit = [&] {
    --file->commit_count;
    if (requests_lease) file->is_grant_pending = false;
    file->grant_finished.notify_all();
  };
  Task<Result<proto::MutationResponse>> mutation =
      requests_lease ? send_with_lease_request(std::move(request), send) : send(std::move(request));
  Result<proto::MutationResponse> response = co_await mutation;
  if (requests_lease && file->lease == nullptr) {
    file->backoff_end_time = runtime_.get_time() + kWriteLeaseBackoff;
  }
  if (response) {
    unleased_write_counter_.Increment();
    file->is_sequential = response->offset() == file->size;
    file->size = response->size();
    if (response->offset() == 0) expects_writes_to_new_files_ = true;
  }
  co_return response;
}

Task<Result<proto::MutationResponse>> WriteLeaseSet::send_with_lease_request(
    proto::MutationRequest request, const MutationSender& send) {
  if (leases_.size() >= kMaxLeaseCount) co_return co_await send(std::move(request));
  const auto lease = std::make_shared<WriteLease>(context_);
  leases_[lease->get_lease_id()] = lease;
  // If the outcome is unknown, the partition may have a lease without writes, and recovers it.
  absl::Cleanup forget_lease = [&] { leases_.erase(lease->get_lease_id()); };
  *request.mutable_requested_lease() = lease->make_request();
  const PartitionId partition_id = get_mutation_partition(request);

  Result<proto::MutationResponse> response = co_await send(std::move(request));
  if (!response || response->attributes().write_lease_id() != lease->get_lease_id()) {
    co_return response;
  }
  std::move(forget_lease).Cancel();
  const FileHandle handle{response->attributes().inode_id(), response->attributes().generation()};
  lease->record_grant(response->attributes(), partition_id);
  if (const FileClaim claim = claims_.find_claim(handle)) lease->record_claim(claim);
  std::shared_ptr<File> file = add_file(handle.inode_id);
  file->generation = handle.generation;
  file->is_sequential = true;
  file->lease = lease;
  tasks_.spawn(run_lease(std::move(file), lease));
  co_return response;
}

Task<void> WriteLeaseSet::run_lease(std::shared_ptr<File> file, std::shared_ptr<WriteLease> lease) {
  co_await lease->run_commits();
  leases_.erase(lease->get_lease_id());
  expects_writes_to_new_files_ = lease->get_acknowledged_size() > 0;
  if (lease->has_lost_writes()) {
    QFS_LOG_ERROR("{}", make_loss_error(*lease).message);
    co_return;
  }
  if (file->lease != lease) co_return;
  file->lease.reset();
  file->size = lease->get_acknowledged_size();
  // An unused lease has only cost a log entry.
  file->is_sequential = lease->has_writes();
  file->last_use_time = runtime_.get_time();
}

bool WriteLeaseSet::has_lease_in_partition(PartitionId partition_id) const {
  return std::ranges::any_of(leases_, [&](const auto& entry) {
    return entry.second->is_active() &&
           get_inode_partition(entry.second->get_inode_id()) == partition_id;
  });
}

std::shared_ptr<WriteLease> WriteLeaseSet::find_active_lease(
    const proto::InodeAttributes& attributes) const {
  const auto found = leases_.find(attributes.write_lease_id());
  return found != leases_.end() && found->second->is_active() ? found->second : nullptr;
}

bool WriteLeaseSet::complete_attributes(proto::InodeAttributes& attributes) const {
  const std::shared_ptr<WriteLease> lease = find_active_lease(attributes);
  if (lease != nullptr) lease->add_acknowledged_writes(attributes);
  return lease != nullptr || attributes.write_lease_id() == 0;
}

void WriteLeaseSet::record_claim(const FileClaim& claim) {
  if (const auto lease = find_lease(claim->inode_id)) lease->record_claim(claim);
}

void WriteLeaseSet::close_file(InodeId inode_id) {
  if (const auto lease = find_lease(inode_id); lease != nullptr && !lease->has_ended()) {
    lease->request_release();
  } else {
    files_.erase(inode_id);
  }
}

Task<bool> WriteLeaseSet::release_leases(Deadline deadline) {
  for (const auto& [lease_id, lease] : leases_) lease->start_release();
  return tasks_.join(deadline);
}

void WriteLeaseSet::handle_recall(const proto::WriteLeaseId& id) {
  const auto found = leases_.find(id.lease_id());
  if (found == leases_.end()) return;
  found->second->request_release();
  File& file = *add_file(id.inode_id());
  if (found->second->get_age() > kWriteLeaseBackoff) file.recall_backoff = 0s;
  file.recall_backoff = std::clamp(2 * file.recall_backoff, kWriteLeaseBackoff, kMaxRecallBackoff);
  // The leader's backoff begins at the end of the lease.
  file.backoff_end_time = runtime_.get_time() + kWriteLeaseRecallTimeout + file.recall_backoff;
}

std::shared_ptr<WriteLeaseSet::File> WriteLeaseSet::find_file(InodeId inode_id) const {
  const auto found = files_.find(inode_id);
  return found == files_.end() ? nullptr : found->second;
}

std::shared_ptr<WriteLease> WriteLeaseSet::find_lease(InodeId inode_id) const {
  const std::shared_ptr<File> file = find_file(inode_id);
  return file == nullptr ? nullptr : file->lease;
}

std::shared_ptr<WriteLeaseSet::File> WriteLeaseSet::add_file(InodeId inode_id) {
  const TimePoint now = runtime_.get_time();
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kWriteLeaseTimeout;
    std::erase_if(files_, [&](const auto& entry) {
      return entry.second->lease == nullptr &&
             now - entry.second->last_use_time > kWriteLeaseTimeout;
    });
  }
  std::shared_ptr<File>& file = files_[inode_id];
  if (file == nullptr) file = std::make_shared<File>();
  file->last_use_time = now;
  return file;
}

}  // namespace quorumfs
