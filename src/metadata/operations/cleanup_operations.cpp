#include "metadata/operations/cleanup_operations.h"

#include "metadata/state/inode_update.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

// These are part of the replicated logic.
constexpr uint64_t kMaxRemovedExtentCount = 512;
constexpr size_t kExpiredFileBatchLength = 16;
constexpr size_t kLockReleaseBatchLength = 256;

void delete_retained_file(PartitionTables& tables, InodeUpdate& file) {
  tables.retained_files.erase_file(file.get_record());
  tables.write_leases.erase_lease(file.get_inode_id());
  file.delete_inode();
}

}  // namespace

void collect_garbage(PartitionTables& tables, size_t removal_limit) {
  while (removal_limit > 0) {
    const std::optional<InodeId> inode_id = tables.extent_map.find_garbage_inode();
    if (!inode_id) return;
    InodeUpdate file(tables, *inode_id);
    removal_limit -= tables.extent_map.collect_garbage(
        file.exists() ? &file.change_internal_state() : nullptr, removal_limit);
  }
}

void release_client_locks(PartitionTables& tables, uint64_t client_id) {
  for (const InodeId inode_id :
       tables.file_locks.list_locked_inodes(client_id, kLockReleaseBatchLength)) {
    InodeUpdate inode(tables, inode_id);
    if (inode.exists())
      tables.file_locks.release_client_locks(inode.change_internal_state(), client_id);
  }
}

void delete_unclaimed_files(PartitionTables& tables, const proto::DeleteUnclaimedFiles& command) {
  proto::PartitionStatistics& statistics = tables.get_statistics();
  const uint64_t initial_extent_count = statistics.extent_count();
  for (const InodeId inode_id : command.inode_ids()) {
    InodeUpdate file(tables, inode_id);
    if (!file.exists() || !tables.retained_files.is_unclaimed(file.get_record())) continue;
    // The leader omits a locked file, but a lock can precede its command in the log.
    if (file.get_record().has_file_locks() && tables.has_feature(kCorrectionsFeature)) continue;
    if (file.get_record().is_linkable() &&
        tables.key_locks.find_lock(make_inode_lock_key(inode_id)) != nullptr) {
      // A prepared link needs the inode, so its retention starts again.
      tables.retained_files.erase_file(file.get_record());
      tables.retained_files.add_file(file.get_record(), file.get_attributes().ctime_ns());
      continue;
    }
    delete_retained_file(tables, file);
    statistics.set_unclaimed_deletion_count(statistics.unclaimed_deletion_count() + 1);
    if (statistics.extent_count() + kMaxRemovedExtentCount <= initial_extent_count) return;
  }
}

void delete_files_retained_before(PartitionTables& tables, int64_t time_ns) {
  for (const InodeId inode_id :
       tables.retained_files.list_files_before(time_ns, kExpiredFileBatchLength)) {
    InodeUpdate file(tables, inode_id);
    if (file.exists()) delete_retained_file(tables, file);
  }
}

}  // namespace quorumfs
