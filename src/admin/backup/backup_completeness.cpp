#include "admin/backup/backup_completeness.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include "common/checksum.h"
#include "metadata/segments/segment_keys.h"
#include "metadata/segments/segment_table.h"
#include "metadata/state/extent_run.h"
#include "metadata/state/keys.h"

namespace quorumfs {
namespace {

// The key of a reference has a segment id and a fragment offset, and then that of its extent.
constexpr size_t kReferencePositionLength = sizeof(SegmentId) + sizeof(uint32_t);

// An intact partition lacks its header only in the cluster's first epoch, before any mutation.
// If no other row names the root's partition, only the length of its log distinguishes that state
// from a scan that failed at the first row.
constexpr uint64_t kMaxUnusedPartitionLogIndex = 32;

// A malformed value counts as an empty record, which the comparisons then report.
template <typename Record>
Record parse_record(const std::string& value) {
  Record record;
  if (!record.ParseFromString(value)) record.Clear();
  return record;
}

std::string_view get_suffix(std::string_view text, size_t offset) {
  return text.substr(std::min(offset, text.size()));
}

Failure make_incomplete_error(std::string_view problem) {
  return make_error(ErrorCode::kCorruption,
                    "the backup is incomplete: {}; --allow-incomplete accepts that", problem);
}

Result<void> check_row_count(PartitionId id, std::string_view table_name, uint64_t expected_count,
                             uint64_t actual_count) {
  if (actual_count == expected_count) return {};
  return make_incomplete_error(fmt::format("expected {} {} in partition {}, actual {}",
                                           expected_count, table_name, id, actual_count));
}

}  // namespace

void BackupCompleteness::RowDigest::add_rows(std::string_view key_part, uint64_t added_count) {
  const uint64_t checksum = compute_crc32c(key_part);
  row_count += added_count;
  // A CRC is linear, so the sums of unsquared values would collide for consecutive ids.
  checksum_sum += added_count * checksum * checksum;
}

void BackupCompleteness::add_page(const proto::BackupPage& page) {
  PartitionSummary& partition = partitions_[page.partition_id()];
  partition.last_log_index = page.last_index();
  for (const proto::KeyValueRecord& record : page.records()) {
    if (!record.key().empty()) add_row(partition, record.key(), record.value());
  }
}

void BackupCompleteness::add_row(PartitionSummary& partition, std::string_view key,
                                 const std::string& value) {
  const std::string_view encoded_id = key.substr(1, sizeof(uint64_t));
  if (key == std::string_view(keys::FixedKey(keys::kInodeTag, kRootInodeId))) {
    has_root_ = true;
  } else if (key.front() == keys::kExtentTag) {
    partition.row_counts_by_tag[key.front()] += count_encoded_extents(value);
  } else {
    ++partition.row_counts_by_tag[key.front()];
  }
  switch (key.front()) {
    case keys::kEntryTag: {
      ++entry_count_;
      const InodeId inode_id = parse_record<proto::DirectoryEntry>(value).inode_id();
      InodeId& max_inode_id = partitions_[get_inode_partition(inode_id)].max_named_inode_id;
      max_inode_id = std::max(max_inode_id, inode_id);
      return partition.entries.actual.add_rows(encoded_id);
    }
    case keys::kExtentTag:
      return partition.references.expected.add_rows(key.substr(1));
    case keys::kPreservedRowTag:
      if (!encoded_id.starts_with(keys::kExtentTag)) return;
      return partition.references.expected.add_rows(key.substr(2));
    case keys::kInodeTag:
      return add_inode(partition, encoded_id, value);
    case keys::kHeaderTag:
      partition.header = parse_record<proto::PartitionHeader>(value);
      return;
    case keys::kReferenceTag:
      if (encoded_id.size() == sizeof(SegmentId)) {
        const auto segment_id = decode_key_integer<SegmentId>(encoded_id, 0);
        partitions_[get_segment_owner(segment_id)].referenced_segment_ids.insert(segment_id);
      }
      return partition.references.actual.add_rows(get_suffix(key, 1 + kReferencePositionLength));
    case keys::kExtendedAttributeTag:
      return partition.extended_attributes.actual.add_rows(encoded_id);
    case keys::kFragmentTag:
      return partition.fragments.actual.add_rows(get_suffix(key, 1 + sizeof(NodeId)));
    case keys::kSegmentHeaderTag:
      partition.segment_header = parse_record<proto::SegmentTableHeader>(value);
      return;
    case keys::kNodeTag:
      partition.node_fragment_count +=
          parse_record<proto::StorageNodeRecord>(value).fragment_count();
      return;
    case keys::kPendingTag:
      return partition.pending_segments.actual.add_rows(encoded_id);
    case keys::kSegmentTag: {
      const auto segment = parse_record<proto::SegmentRecord>(value);
      partition.recorded_segment_ids.insert(segment.layout().segment_id());
      if (is_segment_pending(segment)) partition.pending_segments.expected.add_rows(encoded_id);
      return partition.fragments.expected.add_rows(encoded_id, segment.layout().locations_size());
    }
    default:
      return;
  }
}

void BackupCompleteness::add_inode(PartitionSummary& partition, std::string_view encoded_id,
                                   const std::string& value) {
  const auto inode = parse_record<proto::InodeRecord>(value);
  const proto::InodeAttributes& attributes = inode.attributes();
  partition.extended_attributes.expected.add_rows(encoded_id, inode.extended_attribute_count());
  if (S_ISDIR(attributes.mode())) {
    partition.entries.expected.add_rows(encoded_id, attributes.size());
    if (attributes.inode_id() != kRootInodeId) ++link_count_;
  } else {
    link_count_ += attributes.link_count();
  }
}

Result<void> BackupCompleteness::check_complete() const {
  Epoch max_fence_epoch = 0;
  for (const auto& [id, partition] : partitions_)
    max_fence_epoch = std::max(max_fence_epoch, partition.get_fence_epoch());
  for (const auto& [id, partition] : partitions_) {
    QFS_RETURN_IF_ERROR(check_partition(id));
    QFS_RETURN_IF_ERROR(check_named_rows(id, partition, max_fence_epoch));
  }
  return check_link_count(max_fence_epoch);
}

Result<void> BackupCompleteness::check_partition(PartitionId id) const {
  const PartitionSummary& partition = partitions_.at(id);
  QFS_RETURN_IF_ERROR(check_header(id, partition));
  QFS_RETURN_IF_ERROR(check_counters(id, partition));
  return check_digests(id, partition);
}

Result<void> BackupCompleteness::check_header(PartitionId id, const PartitionSummary& partition) {
  const std::map<char, uint64_t>& row_counts = partition.row_counts_by_tag;
  if (row_counts.contains(keys::kHeaderTag)) return {};
  for (const auto& [tag, row_count] : row_counts) {
    if (absl::ascii_isupper(tag))
      return make_incomplete_error(fmt::format("partition {} has rows, but no header", id));
  }
  if (id != get_inode_partition(kRootInodeId) ||
      partition.last_log_index <= kMaxUnusedPartitionLogIndex) {
    return {};
  }
  return make_incomplete_error(
      fmt::format("partition {} lacks its header at log index {}", id, partition.last_log_index));
}

Result<void> BackupCompleteness::check_counters(PartitionId id, const PartitionSummary& partition) {
  const proto::PartitionStatistics& statistics = partition.header.statistics();
  const bool counts_root =
      id == get_inode_partition(kRootInodeId) && statistics.directory_count() > 0;
  const uint64_t inode_count =
      statistics.file_count() + statistics.directory_count() - (counts_root ? 1 : 0);
  for (const auto& [table_name, tag, expected_count] :
       {std::tuple("inodes", keys::kInodeTag, inode_count),
        {"extents", keys::kExtentTag, statistics.extent_count()},
        {"transactions", keys::kCoordinatorTag, statistics.transaction_count()},
        {"garbage ranges", keys::kGarbageTag, statistics.garbage_range_count()},
        {"retained files", keys::kRetainedFileTag, statistics.retained_file_count()},
        {"segments", keys::kSegmentTag, partition.segment_header.segment_count()},
        {"fragments", keys::kFragmentTag, partition.node_fragment_count}}) {
    const auto actual = partition.row_counts_by_tag.find(tag);
    QFS_RETURN_IF_ERROR(
        check_row_count(id, table_name, expected_count,
                        actual == partition.row_counts_by_tag.end() ? 0 : actual->second));
  }
  return {};
}

// One command changes both sides of each comparison, so they also agree during a transaction.
Result<void> BackupCompleteness::check_digests(PartitionId id,
                                               const PartitionSummary& partition) const {
  const auto check_table = [&](std::string_view name, const TableDigests& table) -> Result<void> {
    QFS_RETURN_IF_ERROR(
        check_row_count(id, name, table.expected.row_count, table.actual.row_count));
    if (table.expected.checksum_sum == table.actual.checksum_sum) return {};
    return make_incomplete_error(
        fmt::format("the {} of partition {} do not match the rows that count them", name, id));
  };
  QFS_RETURN_IF_ERROR(check_table("references", partition.references));
  QFS_RETURN_IF_ERROR(check_table("extended attributes", partition.extended_attributes));
  QFS_RETURN_IF_ERROR(check_table("fragments", partition.fragments));
  QFS_RETURN_IF_ERROR(check_table("pending segments", partition.pending_segments));
  // Up to 0.5.0, a recovery could leave a directory with a wrong size, even a negative one. After a
  // fence, the link counts must therefore confirm that entries are missing.
  const auto missing_count = static_cast<int64_t>(partition.entries.expected.row_count -
                                                  partition.entries.actual.row_count);
  if (partition.get_fence_epoch() > 0 && (missing_count <= 0 || link_count_ == entry_count_))
    return {};
  return check_table("directory entries", partition.entries);
}

// A recovery can lose an inode or a segment that other rows name. Its id is still below the owner's
// next one, and a lost segment precedes the fence.
Result<void> BackupCompleteness::check_named_rows(PartitionId id, const PartitionSummary& partition,
                                                  Epoch max_fence_epoch) {
  if (partition.max_named_inode_id != 0 &&
      partition.max_named_inode_id >= make_inode_id(id, partition.header.next_inode_counter())) {
    return make_incomplete_error(fmt::format("partition {} lacks inode_id={}, which an entry names",
                                             id, partition.max_named_inode_id));
  }
  const SegmentId next_segment_id = make_segment_id(id, partition.segment_header.epoch(),
                                                    partition.segment_header.next_counter());
  for (const SegmentId segment_id : partition.referenced_segment_ids) {
    if (partition.recorded_segment_ids.contains(segment_id) ||
        (segment_id < next_segment_id && get_segment_epoch(segment_id) < max_fence_epoch)) {
      continue;
    }
    return make_incomplete_error(fmt::format(
        "partition {} lacks segment_id={:016x}, which an extent refers to", id, segment_id));
  }
  return {};
}

// Each unfinished transaction accounts for a difference of at most 1, and a recovery for any.
Result<void> BackupCompleteness::check_link_count(Epoch max_fence_epoch) const {
  int64_t transaction_count = 0;
  bool is_root_changed = entry_count_ > 0;
  for (const auto& [id, partition] : partitions_) {
    transaction_count += static_cast<int64_t>(partition.header.statistics().transaction_count());
    // The command that creates a local inode also creates its entry.
    is_root_changed |= id == get_inode_partition(kRootInodeId) &&
                       partition.row_counts_by_tag.contains(keys::kInodeTag);
  }
  if (!has_root_ && (is_root_changed || link_count_ > transaction_count))
    return make_incomplete_error("it lacks the root directory");
  if (max_fence_epoch > 0 || std::abs(link_count_ - entry_count_) <= transaction_count) return {};
  return make_incomplete_error(
      fmt::format("its inodes have {} links, but it has {} directory entries and {} transactions",
                  link_count_, entry_count_, transaction_count));
}

}  // namespace quorumfs
