#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "proto/backup.pb.h"
#include "proto/partition.pb.h"
#include "proto/segments.pb.h"

namespace quorumfs {

// Detects missing rows in a backup of any release, from the other rows that count or name them.
// A header may be missing together with the rows that it counts, so its counters are not
// sufficient.
class BackupCompleteness {
 public:
  void add_page(const proto::BackupPage& page);
  // Requires all pages. Errors: kCorruption.
  Result<void> check_complete() const;
  // The part of that check which needs only the pages of one partition.
  Result<void> check_partition(PartitionId id) const;

 private:
  // A multiset of rows, each of which is identified by a part of its key.
  struct RowDigest {
    uint64_t row_count = 0;
    uint64_t checksum_sum = 0;

    void add_rows(std::string_view key_part, uint64_t added_count = 1);
  };
  struct TableDigests {
    RowDigest expected;
    RowDigest actual;
  };
  struct PartitionSummary {
    uint64_t last_log_index = 0;
    // Both are empty if their rows are absent.
    proto::PartitionHeader header;
    proto::SegmentTableHeader segment_header;
    // Without the root, which has no row until it is first changed. A run counts once per extent.
    std::map<char, uint64_t> row_counts_by_tag;
    TableDigests entries;
    TableDigests references;
    TableDigests extended_attributes;
    TableDigests fragments;
    TableDigests pending_segments;
    uint64_t node_fragment_count = 0;
    // The next two describe this partition's inodes and segments, from the rows of all partitions.
    InodeId max_named_inode_id = 0;
    absl::btree_set<SegmentId> referenced_segment_ids;
    absl::btree_set<SegmentId> recorded_segment_ids;

    // The epoch of the last recovery or restore, or 0.
    Epoch get_fence_epoch() const { return header.next_transaction_id() >> 32; }
  };

  void add_row(PartitionSummary& partition, std::string_view key, const std::string& value);
  void add_inode(PartitionSummary& partition, std::string_view encoded_id,
                 const std::string& value);
  static Result<void> check_header(PartitionId id, const PartitionSummary& partition);
  static Result<void> check_counters(PartitionId id, const PartitionSummary& partition);
  Result<void> check_digests(PartitionId id, const PartitionSummary& partition) const;
  static Result<void> check_named_rows(PartitionId id, const PartitionSummary& partition,
                                       Epoch max_fence_epoch);
  Result<void> check_link_count(Epoch max_fence_epoch) const;

  std::map<PartitionId, PartitionSummary> partitions_;
  bool has_root_ = false;
  // Over all partitions. A directory other than the root has one link.
  int64_t link_count_ = 0;
  int64_t entry_count_ = 0;
};

}  // namespace quorumfs
