#pragma once

#include "protocol/segment_methods.h"
#include "simulation/maintenance/maintenance_fixture.h"

namespace quorumfs {

// A cluster in which one group can fail alone, with files and segments in selected partitions.
class SeparateGroupsFixture : public MaintenanceFixture {
 protected:
  void SetUp() override {
    shorten_reclamation_delays();
    // The two partitions and the controller have no node in common.
    options_.metadata_node_count = 3 * kVoterCount;
  }

  // Returns a new segment of `owner` that holds only `partitions_by_name`, after its first mark.
  SegmentId write_marked_segment(PartitionId owner,
                                 const std::map<std::string, PartitionId>& partitions_by_name) {
    const SegmentId segment_id = write_segment(owner, partitions_by_name);
    EXPECT_TRUE(wait_until(
        [&] {
          const proto::SegmentRecord record = find_record(segment_id).value();
          return record.is_sealed() &&
                 record.live_bytes() == partitions_by_name.size() * kFileBytes;
        },
        1min));
    return segment_id;
  }

  void create_file_in_partition(const std::string& name, PartitionId partition_id) {
    do {
      const std::string directory_name = std::to_string(++directory_count_);
      create_file(directory_name);
      files_[name] = files_.extract(directory_name).mapped();
    } while (get_inode_partition(files_[name].handle.inode_id) != partition_id);
  }

  SegmentId write_segment(PartitionId owner,
                          const std::map<std::string, PartitionId>& partitions_by_name) {
    for (const auto& [name, partition_id] : partitions_by_name) {
      create_file_in_partition(name, partition_id);
    }
    while (true) {
      writer_ = cluster_->connect_client("writer");
      std::set<SegmentId> segment_ids;
      for (const auto& [name, partition_id] : partitions_by_name) {
        write_file(name, 0, kFileBytes);
        segment_ids.insert(get_inspection(name).extents.at(0).segment_id());
      }
      if (segment_ids.size() == 1 && get_segment_owner(*segment_ids.begin()) == owner)
        return *segment_ids.begin();
    }
  }

  std::optional<proto::SegmentRecord> find_record(SegmentId segment_id) {
    proto::ScanSegmentsRequest request;
    request.set_start_segment_id(segment_id);
    const auto page = call_group(get_segment_owner(segment_id), kScanSegments, request);
    if (page.segments().empty() || page.segments(0).layout().segment_id() != segment_id)
      return std::nullopt;
    return page.segments(0);
  }

  bool wait_for_deletion(SegmentId segment_id) {
    return wait_until([&] { return !find_record(segment_id); }, 1min);
  }

  void request_mark(SegmentId segment_id) {
    proto::ReportLostReferencesRequest request;
    request.add_segment_ids(segment_id);
    call_group(get_segment_owner(segment_id), kReportLostReferences, request);
  }

  std::vector<int> list_member_indexes(PartitionId partition_id) {
    const auto member_ids = get_view().find_group(partition_id)->member_ids();
    std::vector<int> indexes;
    for (int i = 0; i < options_.metadata_node_count; ++i) {
      if (std::ranges::count(member_ids, get_node_id(i)) > 0) indexes.push_back(i);
    }
    return indexes;
  }

  // Returns the indexes of the crashed nodes.
  std::vector<int> crash_partition(PartitionId partition_id) {
    std::vector<int> indexes = list_member_indexes(partition_id);
    crash_nodes(indexes);
    return indexes;
  }

  static constexpr size_t kFileBytes = 50'000;
  int directory_count_ = 0;
};

}  // namespace quorumfs
