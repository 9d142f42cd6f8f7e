#include "metadata/state/partition_tables.h"

#include <cstdlib>

#include "common/log.h"

namespace quorumfs {
namespace {

// Counter 1 is the root's in partition 0, and unused elsewhere.
constexpr uint64_t kFirstInodeCounter = 2;

proto::PartitionHeader load_header(PartitionId partition_id, const GroupStore& store) {
  proto::PartitionHeader header;
  if (!store.get_record(keys::FixedKey(keys::kHeaderTag), header)) {
    header.set_format_version(PartitionTables::kFormatVersion);
    header.set_next_inode_counter(kFirstInodeCounter);
    header.set_next_transaction_id(1);
    const bool has_root = partition_id == get_inode_partition(kRootInodeId);
    header.mutable_statistics()->set_directory_count(has_root ? 1 : 0);
  }
  if (header.format_version() != PartitionTables::kFormatVersion) {
    exit_on_unsupported_format(
        partition_id, fmt::format("the store has format version {}, expected {}",
                                  header.format_version(), PartitionTables::kFormatVersion));
  }
  return header;
}

}  // namespace

PartitionTables::PartitionTables(PartitionId id, GroupStore& group_store)
    : partition_id(id),
      store(group_store),
      header(load_header(id, store)),
      sessions(store, header),
      inodes(id, store, header),
      extents(store, get_statistics()),
      extent_map(store, extents, get_statistics()),
      file_locks(store),
      retained_files(store, inodes, get_statistics()),
      claims(store, retained_files) {}

void PartitionTables::trim_caches() {
  sessions.trim_cache();
  inodes.trim_cache();
}

void PartitionTables::flush_caches() {
  sessions.flush_cache();
  inodes.flush_cache();
  store.put_record(keys::FixedKey(keys::kHeaderTag), header);
}

void exit_on_unsupported_format(PartitionId partition_id, std::string_view problem) {
  QFS_LOG_ERROR("partition {}: unsupported_version: {}; upgrade this node", partition_id, problem);
  flush_log();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace quorumfs
