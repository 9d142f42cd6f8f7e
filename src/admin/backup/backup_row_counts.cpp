#include "admin/backup/backup_row_counts.h"

#include "metadata/segments/segment_keys.h"
#include "metadata/state/keys.h"
#include "proto/partition.pb.h"
#include "proto/segments.pb.h"

namespace quorumfs {

void BackupRowCounts::add_page(const proto::BackupPage& page) {
  auto& [inodes, extents, segments] = counts_[page.partition_id()];
  // The root is not counted, because it has no row until it is first changed.
  const uint64_t root_count = page.partition_id() == get_inode_partition(kRootInodeId) ? 1 : 0;
  proto::PartitionHeader header;
  proto::SegmentTableHeader segment_header;
  for (const proto::KeyValueRecord& record : page.records()) {
    const std::string& key = record.key();
    if (key.starts_with(keys::kInodeTag)) {
      if (decode_key_integer<InodeId>(key, 1) != kRootInodeId) ++inodes.actual_count;
    } else if (key.starts_with(keys::kExtentTag)) {
      ++extents.actual_count;
    } else if (key.starts_with(keys::kSegmentTag)) {
      ++segments.actual_count;
    } else if (key.starts_with(keys::kHeaderTag) && header.ParseFromString(record.value())) {
      const proto::PartitionStatistics& statistics = header.statistics();
      inodes.expected_count = statistics.file_count() + statistics.directory_count() - root_count;
      extents.expected_count = statistics.extent_count();
    } else if (key.starts_with(keys::kSegmentHeaderTag) &&
               segment_header.ParseFromString(record.value())) {
      segments.expected_count = segment_header.segment_count();
    }
  }
}

Result<void> BackupRowCounts::check_counts() const {
  for (const auto& [partition_id, counts] : counts_) {
    for (const auto& [name, count] : {std::pair("inodes", counts.inodes),
                                      {"extents", counts.extents},
                                      {"segments", counts.segments}}) {
      if (count.actual_count == count.expected_count) continue;
      return make_error(ErrorCode::kCorruption,
                        "the backup is incomplete: expected {} {} in partition {}, actual {}; "
                        "--allow-incomplete accepts that",
                        count.expected_count, name, partition_id, count.actual_count);
    }
  }
  return {};
}

}  // namespace quorumfs
