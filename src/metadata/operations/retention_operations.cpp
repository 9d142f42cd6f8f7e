#include "metadata/operations/retention_operations.h"

#include "metadata/operations/inode_operations.h"

namespace quorumfs {
namespace {

// Both are part of the replicated logic.
constexpr uint64_t kMaxRemovedExtentCount = 512;
constexpr size_t kExpiredFileBatchLength = 16;

void delete_retained_file(PartitionTables& tables, proto::InodeRecord& inode) {
  tables.retained_files.erase_file(inode);
  tables.write_leases.erase_lease(inode.attributes().inode_id());
  delete_inode(tables, inode);
}

}  // namespace

Result<const proto::InodeRecord*> find_readable_inode(const PartitionTables& tables,
                                                      FileHandle handle,
                                                      proto::InodeRecord& buffer) {
  const InodeId inode_id = tables.retained_files.find_inode_id(handle).value_or(handle.inode_id);
  const proto::InodeRecord* inode = tables.inodes.find_inode(inode_id, buffer);
  QFS_RETURN_IF_ERROR(check_readable(inode, handle.inode_id, handle.generation));
  return inode;
}

void retain_generation(PartitionTables& tables, proto::InodeRecord& inode, int64_t time_ns) {
  proto::InodeRecord& retained = tables.inodes.create_inode(inode.attributes());
  retained.mutable_attributes()->set_link_count(0);
  retained.set_original_inode_id(inode.attributes().inode_id());
  ExtentMap::move_layers(inode, retained);
  tables.retained_files.add_file(retained, time_ns);
}

void delete_unclaimed_files(PartitionTables& tables, const proto::DeleteUnclaimedFiles& command) {
  proto::PartitionStatistics& statistics = tables.get_statistics();
  const uint64_t initial_extent_count = statistics.extent_count();
  for (const InodeId inode_id : command.inode_ids()) {
    proto::InodeRecord* inode = tables.inodes.find_inode_for_update(inode_id);
    if (inode == nullptr || !tables.retained_files.is_unclaimed(*inode)) continue;
    delete_retained_file(tables, *inode);
    statistics.set_unclaimed_deletion_count(statistics.unclaimed_deletion_count() + 1);
    if (statistics.extent_count() + kMaxRemovedExtentCount <= initial_extent_count) return;
  }
}

void delete_files_retained_before(PartitionTables& tables, int64_t time_ns) {
  for (const InodeId inode_id :
       tables.retained_files.list_files_before(time_ns, kExpiredFileBatchLength)) {
    if (proto::InodeRecord* inode = tables.inodes.find_inode_for_update(inode_id)) {
      delete_retained_file(tables, *inode);
    }
  }
}

}  // namespace quorumfs
