#include "fuse/immutable/frozen_file_updates.h"

#include <unistd.h>

#include "client/immutable/update_open.h"
#include "client/transient_error.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/mount_context.h"

namespace quorumfs {
namespace {

// How often a repetition whose OPEN has not arrived is checked for the end of its call.
constexpr Duration kRepetitionCheckInterval = 10s;
// Only limits the effect on a later process with the same id.
constexpr Duration kRefusalLifetime = 10min;
// Beyond this count, the records that are no longer needed are removed.
constexpr size_t kMaxRecordCount = 4096;
// Bounds the lookups while other clients replace the file.
constexpr int kMaxLookupCount = 100;

bool identifies_call(const SystemCall& call) {
  return call.number >= 0 && !call.is_running_io_uring();
}

}  // namespace

Task<bool> FrozenFileUpdates::request_repetition(pid_t thread_id, const MountNode& node) {
  const InodeId inode_id = node.handle.inode_id;
  const SystemCall call = co_await context_.caller_inspector.read_system_call(thread_id);
  const bool is_repeated = is_repetition(thread_id, call, inode_id);
  end_repetition(thread_id);
  if (is_repeated || !can_update_frozen_files(context_.client)) co_return false;
  if (repetitions_.size() >= kMaxRecordCount) {
    absl::erase_if(repetitions_, [](const auto& entry) {
      return !entry.second.registered_handle && getpgid(entry.first) < 0;
    });
  }
  repetitions_[thread_id] = {.call = call, .inode_id = inode_id};
  co_return true;
}

Task<Result<FileAttributes>> FrozenFileUpdates::look_up_entry(pid_t thread_id, fuse_ino_t parent_id,
                                                              const std::string& name) {
  for (int attempt = 1;; ++attempt) {
    Result<FileAttributes> file =
        co_await context_.client.look_up_entry(context_.nodes.get_inode_id(parent_id), name);
    if (!file || !repetitions_.contains(thread_id)) co_return file;
    file = co_await select_generation(thread_id, {parent_id, name}, std::move(*file));
    if (!has_error(file, ErrorCode::kFileGone) || attempt == kMaxLookupCount) co_return file;
  }
}

Task<Result<FileAttributes>> FrozenFileUpdates::select_generation(pid_t thread_id, EntryKey entry,
                                                                  FileAttributes file) {
  const InodeId inode_id = file.handle.inode_id;
  if (!file.may_need_recreation() || repetitions_.at(thread_id).registered_handle == file.handle)
    co_return file;
  const SystemCall call = co_await context_.caller_inspector.read_system_call(thread_id);
  if (!is_repetition(thread_id, call, inode_id)) co_return file;
  // The kernel detaches the mounts on an entry whose node changes.
  if (co_await context_.mount_table_monitor.is_mount_point(entry, thread_id)) co_return file;
  PendingWriter writer(context_.client);
  const Result<FileAttributes> result = co_await open_for_update(context_.client, file, writer);
  if (!result) {
    record_failure(thread_id, inode_id, result.error());
    co_return result;
  }
  end_repetition(thread_id);
  Repetition& updated =
      repetitions_[thread_id] = {.call = call,
                                 .inode_id = inode_id,
                                 .expiry_time = context_.get_time() + kRepetitionCheckInterval};
  if (writer.take_count()) updated.registered_handle = result->handle;
  scope_.spawn(end_repetition_at_expiry(thread_id, updated.expiry_time));
  co_return result;
}

void FrozenFileUpdates::record_open(pid_t thread_id, InodeId inode_id) {
  end_repetition(thread_id);
  refusals_.erase({inode_id, thread_id});
}

void FrozenFileUpdates::record_failure(pid_t thread_id, InodeId inode_id, const Error& error) {
  // An open of an ordinary file can have these errors too.
  if (is_transient_error(error) || error.code == ErrorCode::kFileGone) return;
  const TimePoint now = context_.get_time();
  if (refusals_.size() % kMaxRecordCount == 0)
    std::erase_if(refusals_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  refusals_[{inode_id, thread_id}] = {read_process_id(thread_id), now + kRefusalLifetime};
}

Result<void> FrozenFileUpdates::check_truncation(pid_t thread_id, InodeId inode_id) const {
  // The thread has started another call, so the repeated one has failed.
  const auto repetition = repetitions_.find(thread_id);
  bool follows_failure =
      repetition != repetitions_.end() && repetition->second.inode_id == inode_id;
  const auto refusals = std::ranges::subrange(refusals_.lower_bound({inode_id, 0}),
                                              refusals_.lower_bound({inode_id + 1, 0}));
  if (!refusals.empty()) {
    const pid_t process_id = read_process_id(thread_id);
    follows_failure |= std::ranges::any_of(refusals, [&](const auto& entry) {
      return entry.second.process_id == process_id &&
             context_.get_time() < entry.second.expiry_time;
    });
  }
  if (!follows_failure) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "a truncation of inode_id={} follows the failed open for its update", inode_id);
}

void FrozenFileUpdates::resume_timeouts() {
  for (const auto& [thread_id, repetition] : repetitions_) {
    if (repetition.expiry_time != kNoDeadline)
      scope_.spawn(end_repetition_at_expiry(thread_id, repetition.expiry_time));
  }
}

bool FrozenFileUpdates::is_repetition(pid_t thread_id, const SystemCall& call,
                                      InodeId inode_id) const {
  const auto found = repetitions_.find(thread_id);
  if (found == repetitions_.end()) return false;
  // The path can lead to another inode by now, which only the call's arguments show.
  if (identifies_call(call)) return call == found->second.call;
  return inode_id == found->second.inode_id;
}

void FrozenFileUpdates::end_repetition(pid_t thread_id) {
  const auto repetition = repetitions_.extract(thread_id);
  if (repetition && repetition.mapped().registered_handle)
    context_.client.get_writer_registry().remove_writer(*repetition.mapped().registered_handle);
}

Task<void> FrozenFileUpdates::end_repetition_at_expiry(pid_t thread_id, TimePoint expiry_time) {
  const auto is_current = [&] {
    const auto found = repetitions_.find(thread_id);
    return found != repetitions_.end() && found->second.expiry_time == expiry_time;
  };
  Runtime& runtime = context_.client.get_runtime();
  co_await runtime.sleep_until(expiry_time);
  while (is_current()) {
    const SystemCall call = co_await context_.caller_inspector.read_system_call(thread_id);
    if (!is_current()) co_return;
    // On a hard mount, the call waits through an outage.
    if (!identifies_call(call) || call != repetitions_.at(thread_id).call)
      co_return end_repetition(thread_id);
    co_await runtime.sleep_for(kRepetitionCheckInterval);
  }
}

}  // namespace quorumfs
