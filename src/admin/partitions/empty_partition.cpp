#include "admin/partitions/empty_partition.h"

#include "metadata/state/partition_tables.h"
#include "replication/memory_group_store.h"

namespace quorumfs {

void add_empty_partition_records(PartitionId partition_id, const EmptyPartitionOptions& options,
                                 proto::ImportGroupRequest& request) {
  MemoryGroupStore store;
  PartitionTables tables(partition_id, store);
  tables.raise_format_version(kPartitionAdditionFeature.version);
  tables.usage.count_inodes(tables.inodes, /*log_index=*/0);
  tables.get_statistics().set_commit_watermark(options.commit_watermark);
  tables.header.set_watcher_record_lineage(options.unwatched_lineage);
  tables.header.set_is_joining_catalog(true);
  if (options.snapshot_state) tables.snapshots.join_catalog(*options.snapshot_state);
  tables.flush_caches();
  for (const auto& [key, value] : store.get_records()) {
    proto::KeyValueRecord& record = *request.add_records();
    record.set_key(key);
    record.set_value(value);
  }
}

}  // namespace quorumfs
