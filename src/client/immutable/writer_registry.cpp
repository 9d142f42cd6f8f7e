#include "client/immutable/writer_registry.h"

#include "client/attribute_conversion.h"
#include "client/lock_manager.h"
#include "client/overload_retry.h"
#include "protocol/writer_timing.h"

namespace quorumfs {

void WriterRegistry::add_writer(FileHandle handle, Registration registration) {
  std::shared_ptr<File>& file = files_[handle];
  if (!file) {
    file = std::make_shared<File>();
    file->is_registered = registration == Registration::kConfirmed;
    file->renewal_time = runtime_.get_time() + kWriterRenewalInterval;
    scope_.spawn(maintain_registration(handle, file));
  }
  file->may_be_registered |= registration != Registration::kNone;
  ++file->writer_count;
}

Task<Result<bool>> WriterRegistry::ensure_registration(FileHandle handle) {
  const std::shared_ptr<File> file = files_.at(handle);
  if (!co_await wait_for_release(handle)) {
    co_return make_error(ErrorCode::kUnavailable, "the last close of inode_id={} is unfinished",
                         handle.inode_id);
  }
  if (file->is_registered) co_return true;
  file->may_be_registered = true;
  Result<FileAttributes> attributes = co_await send_action(handle, proto::WRITER_ACTION_REGISTER);
  if (has_error(attributes, ErrorCode::kFileGone)) co_return false;
  // remove_writer() undoes a registration that was applied.
  if (has_error(attributes, ErrorCode::kOutcomeUnknown))
    attributes.error().code = ErrorCode::kUnavailable;
  QFS_CO_RETURN_IF_ERROR(attributes);
  co_return file->is_registered = attributes->needs_writer_registration();
}

void WriterRegistry::record_failed_write(FileHandle handle) {
  const auto found = files_.find(handle);
  if (found != files_.end() && found->second->writer_count > 0)
    found->second->has_failed_write = true;
}

void WriterRegistry::remove_writer(FileHandle handle) {
  File& file = *files_.at(handle);
  if (--file.writer_count > 0) return;
  if (file.may_be_registered && !file.pending_release) {
    file.pending_release = file.has_failed_write ? proto::WRITER_ACTION_UNREGISTER
                                                 : proto::WRITER_ACTION_UNREGISTER_AND_FREEZE;
    ++pending_release_count_;
  }
  file.has_failed_write = file.may_be_registered = file.is_registered = false;
  file.changed.notify_all();
}

bool WriterRegistry::is_registered(FileHandle handle) const {
  const auto found = files_.find(handle);
  return found != files_.end() && found->second->is_registered;
}

bool WriterRegistry::has_pending_release(FileHandle handle) const {
  const auto found = files_.find(handle);
  return found != files_.end() && found->second->pending_release;
}

Task<bool> WriterRegistry::wait_for_release(FileHandle handle) {
  if (!has_pending_release(handle)) co_return true;
  const std::shared_ptr<File> file = files_.at(handle);
  co_return co_await file->changed.wait_until([&] { return !file->pending_release; },
                                              runtime_.get_time() + timeout_);
}

Task<bool> WriterRegistry::wait_for_all_releases(Deadline deadline) {
  return release_finished_.wait_until([this] { return pending_release_count_ == 0; }, deadline);
}

Task<Result<FileAttributes>> WriterRegistry::recreate_frozen_file(FileHandle handle) {
  co_await wait_for_release(handle);
  Result<FileAttributes> current =
      co_await send_action(handle, proto::WRITER_ACTION_RECREATE_FROZEN);
  if (current) add_writer(current->handle, Registration::kPossible);
  if (has_error(current, ErrorCode::kOutcomeUnknown)) {
    // Its registration would keep the file from freezing until kWriterTimeout.
    const FileHandle next_handle{handle.inode_id, handle.generation + 1};
    add_writer(next_handle, Registration::kPossible);
    remove_writer(next_handle);
  }
  co_return current;
}

Task<Result<FileAttributes>> WriterRegistry::unfreeze_file(InodeId inode_id) {
  while (true) {
    Result<FileAttributes> file =
        co_await send_action({inode_id, 0}, proto::WRITER_ACTION_UNFREEZE);
    // The contents are the same with either outcome.
    if (has_error(file, ErrorCode::kOutcomeUnknown)) file.error().code = ErrorCode::kUnavailable;
    if (!file || !file->is_frozen) co_return file;
  }
}

Task<Result<FileAttributes>> WriterRegistry::freeze_idle_file(FileHandle handle) {
  return send_action(handle, proto::WRITER_ACTION_FREEZE);
}

void WriterRegistry::resume_renewals() {
  for (const auto& [handle, file] : files_) scope_.spawn(maintain_registration(handle, file));
}

Task<Result<FileAttributes>> WriterRegistry::send_action(FileHandle handle,
                                                         proto::WriterAction action) {
  proto::MutationRequest request;
  proto::UpdateWriters& update = *request.mutable_update_writers();
  update.set_inode_id(handle.inode_id);
  update.set_generation(handle.generation);
  update.set_action(action);
  const Deadline deadline = runtime_.get_time() + timeout_;
  // A lost lock fences only a change of the contents.
  Task<Result<proto::MutationResponse>> mutation =
      action == proto::WRITER_ACTION_RECREATE_FROZEN
          ? locks_.send_mutation(std::move(request), deadline)
          : session_.send_mutation(std::move(request), deadline);
  QFS_CO_ASSIGN_OR_RETURN(const proto::MutationResponse response, co_await mutation);
  co_return to_file_attributes(response.attributes());
}

Task<void> WriterRegistry::maintain_registration(FileHandle handle, std::shared_ptr<File> file) {
  const auto is_closed = [&] { return file->writer_count == 0 || file->pending_release; };
  while (file->writer_count > 0 || file->pending_release) {
    co_await file->changed.wait_until(is_closed, file->renewal_time);
    if (const std::optional<proto::WriterAction> action = file->pending_release) {
      const Deadline deadline = runtime_.get_time() + kWriterTimeout;
      const auto send_release = [&, action = *action] { return send_action(handle, action); };
      const auto should_retry = [&](const Error& error) {
        return is_transient_error(error) && runtime_.get_time() < deadline;
      };
      std::ignore = co_await retry_operation(runtime_, send_release, should_retry);
      file->pending_release.reset();
      --pending_release_count_;
      file->changed.notify_all();
      release_finished_.notify_all();
    } else if (file->may_be_registered) {
      const auto renewed = co_await send_action(handle, proto::WRITER_ACTION_REGISTER);
      if (renewed ? !renewed->needs_writer_registration() : !is_transient_failure(renewed))
        file->is_registered = false;
    }
    file->renewal_time = runtime_.get_time() + kWriterRenewalInterval;
  }
  files_.erase(handle);
}

}  // namespace quorumfs
