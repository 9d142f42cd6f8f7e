#include "metadata/state/partition_tables.h"

#include <algorithm>

namespace quorumfs {
namespace {

// Counter 1 is the root's in partition 0, and unused elsewhere.
constexpr uint64_t kFirstInodeCounter = 2;

void require_supported_format(PartitionId partition_id, FeatureVersion version,
                              FeatureVersion max_version) {
  if (version >= kInitialFeatureVersion && version <= max_version) return;
  exit_on_unsupported_format(
      partition_id,
      fmt::format("it has format version {}, and this program supports versions up to {}", version,
                  max_version));
}

proto::PartitionHeader load_header(PartitionId partition_id, const GroupStore& store,
                                   FeatureVersion max_version) {
  proto::PartitionHeader header;
  if (!store.get_record(keys::FixedKey(keys::kHeaderTag), header)) {
    header.set_format_version(kInitialFeatureVersion);
    header.set_next_inode_counter(kFirstInodeCounter);
    header.set_next_transaction_id(1);
    const bool has_root = partition_id == get_inode_partition(kRootInodeId);
    header.mutable_statistics()->set_directory_count(has_root ? 1 : 0);
  }
  require_supported_format(partition_id, header.format_version(), max_version);
  return header;
}

}  // namespace

PartitionTables::PartitionTables(PartitionId id, GroupStore& group_store,
                                 FeatureVersion max_version)
    : partition_id(id),
      max_format_version(max_version),
      store(group_store),
      header(load_header(id, store, max_version)),
      sessions(store, header),
      inodes(id, store, header),
      extents(store, get_statistics(), snapshots),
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
  usage.flush_cache();
  snapshots.flush_cache();
  store.put_record(keys::FixedKey(keys::kHeaderTag), header);
}

void PartitionTables::raise_format_version(FeatureVersion version) {
  if (version <= header.format_version()) return;
  require_supported_format(partition_id, version, max_format_version);
  header.set_format_version(version);
}

void exit_on_unsupported_format(PartitionId partition_id, std::string_view problem) {
  exit_on_unsupported_version(
      fmt::format("partition {}: {}; upgrade this node", partition_id, problem));
}

}  // namespace quorumfs
