#include "metadata/write_once_guard.h"

#include "metadata/transactions/transaction_steps.h"
#include "protocol/writer_timing.h"

namespace quorumfs {

bool WriteOnceGuard::must_keep_expired_writers(const Runtime& runtime, uint64_t term) {
  const TimePoint now = runtime.get_time();
  const Duration offset = Duration(runtime.get_wall_time_ns()) - now.time_since_epoch();
  if (term != term_ || std::chrono::abs(offset - wall_clock_offset_) > kWriterRenewalInterval) {
    term_ = term;
    wall_clock_offset_ = offset;
    clock_start_time_ = now;
  }
  return now < clock_start_time_ + kWriterTimeout;
}

Result<void> WriteOnceGuard::check_recreation(const PartitionTables& tables,
                                              const proto::MutationRequest& request) const {
  if (request.update_writers().action() != proto::WRITER_ACTION_RECREATE_FROZEN ||
      tables.has_feature(kCorrectionsFeature)) {
    return {};
  }
  const auto stored_result = tables.sessions.find_result(request.session());
  if (!stored_result || stored_result->has_value()) return {};
  const InodeId inode_id = request.update_writers().inode_id();
  proto::InodeRecord buffer;
  const proto::InodeRecord* inode = tables.inodes.find_inode(inode_id, buffer);
  if (inode == nullptr) return {};
  if (inode->attributes().link_count() == 0)
    return make_error(ErrorCode::kFileGone, "inode_id={} has no link", inode_id);
  const bool is_locked = tables.key_locks.find_lock(make_inode_lock_key(inode_id)) != nullptr;
  if (unlink_counts_.contains(inode_id) ||
      (is_locked && inode->attributes().allows_unlinked_writes())) {
    return make_error(ErrorCode::kUnavailable, "inode_id={} may be losing its last link", inode_id);
  }
  return {};
}

std::shared_ptr<void> WriteOnceGuard::track_unlink(const proto::MutationRequest& request) {
  const InodeId inode_id = request.remove_entry().kept_inode_id();
  if (inode_id == 0) return nullptr;
  ++unlink_counts_[inode_id];
  return {this, [inode_id](WriteOnceGuard* guard) {
            if (--guard->unlink_counts_.at(inode_id) == 0) guard->unlink_counts_.erase(inode_id);
          }};
}

}  // namespace quorumfs
