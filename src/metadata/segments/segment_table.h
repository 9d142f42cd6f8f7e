#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "metadata/segments/retention_scope_table.h"
#include "metadata/segments/segment_layout.h"
#include "proto/segments.pb.h"
#include "replication/group_store.h"
#include "replication/state_machine.h"

namespace quorumfs {

// Returns true if `record` needs checks until a seal: it is open, damaged or being relocated.
bool is_segment_pending(const proto::SegmentRecord& record);
// Returns the bytes that each fragment had at the last seal, or 0 before the first.
uint64_t get_sealed_fragment_bytes(const proto::SegmentRecord& record);

// The segments that one partition owns, with the indexes that maintenance reads. Its commands are
// serialized proto::SegmentCommand messages, and its keys have lowercase tags.
//
// Every list method returns up to `limit` results in id order, from `start_id` on.
class SegmentTable final : public StateMachine {
 public:
  using PendingObserver = std::function<void(SegmentId, bool is_new)>;
  using RecordObserver = std::function<void(SegmentId, const proto::SegmentRecord&)>;

  struct MarkRequest {
    SegmentId segment_id = 0;
    uint64_t stamp = 0;
  };

  SegmentTable(PartitionId partition_id, GroupStore& store);

  std::string apply_command(std::string_view command, const ApplyContext& context) override;
  void handle_snapshot_installed() override { retention_scopes_.drop_cache(); }

  // Part of applying a command: makes every later id have `epoch` or a higher one.
  void raise_epoch(Epoch epoch);
  // Part of applying a command: records that fragments may have moved or been lost without a change
  // of this table.
  void invalidate_locations();

  // `observer` is called from apply_command() when a segment is opened, which sets `is_new`,
  // and when it is adopted, reported as damaged or given an adopted location.
  void set_pending_observer(PendingObserver observer) { pending_observer_ = std::move(observer); }
  // `observer` is called from apply_command() with each stored record, and with an empty record for
  // a deleted segment.
  void set_record_observer(RecordObserver observer) { record_observer_ = std::move(observer); }
  // Returns the nodes that have lost a location since the last call, according to the commands that
  // this process has applied. An earlier leader may not have deleted those fragments.
  std::set<NodeId> take_nodes_with_removed_locations() {
    return std::exchange(nodes_with_removed_locations_, {});
  }
  // Returns how often the commands that this process has applied have set `needs_rewrite`.
  uint64_t get_rewrite_request_count() const { return rewrite_request_count_; }

  std::optional<proto::SegmentRecord> find_segment(SegmentId segment_id) const;
  // True if the segment is absent and its id can never be allocated. Even a lagging replica is
  // right when it answers true. False after a disk error. Also true for a record that
  // `admin recover` has lost, so it does not prove that the segment is unreferenced.
  bool is_reclaimed(SegmentId segment_id) const;
  const RetentionScopeTable& get_retention_scopes() const { return retention_scopes_; }
  proto::SegmentTableHeader get_header() const;
  proto::StorageNodeRecord get_node(NodeId node_id) const;
  // Returns the nodes that have fragments.
  std::map<NodeId, proto::StorageNodeRecord> get_nodes() const;

  std::vector<SegmentId> list_segments(SegmentId start_id, size_t limit) const;
  std::vector<SegmentId> list_pending_segments(SegmentId start_id, size_t limit) const;
  std::vector<SegmentId> list_node_segments(NodeId node_id, SegmentId start_id, size_t limit) const;
  std::vector<SegmentId> list_compaction_candidates(SegmentId start_id, size_t limit) const;
  // The index that RackBalancer keeps.
  std::vector<SegmentId> list_misplaced_segments(SegmentId start_id, size_t limit) const;
  bool is_segment_misplaced(SegmentId segment_id) const;
  // Lists the segments that were never marked or have lost references since their last mark.
  std::vector<MarkRequest> list_mark_requests(SegmentId start_id, size_t limit) const;

 private:
  std::vector<SegmentId> list_index(const std::string& prefix, SegmentId start_id,
                                    size_t limit) const;

  SegmentId open_segment(const proto::OpenSegmentRequest& request, uint64_t log_index);
  void insert_segment(SegmentId segment_id, const LocationList& locations, uint64_t log_index);
  void apply_update(const proto::SegmentUpdate& update, uint64_t log_index);
  void add_location(proto::SegmentRecord& record, const proto::FragmentLocation& location);
  void adopt_location(proto::SegmentRecord& record, const proto::FragmentLocation& location);
  // Returns the shard index of the location that `node_id` had, if any.
  std::optional<uint32_t> drop_location(proto::SegmentRecord& record, NodeId node_id);
  void seal_segment(proto::SegmentRecord& record, const proto::SegmentUpdate::Seal& seal);
  void record_usage(proto::SegmentRecord& record, const proto::SegmentUpdate::Usage& usage);
  void delete_segment(const proto::SegmentRecord& record);
  void store_segment(const proto::SegmentRecord& record);
  void add_node_index_entry(NodeId node_id, SegmentId segment_id);
  void remove_node_index_entry(NodeId node_id, SegmentId segment_id);

  PartitionId partition_id_;
  GroupStore& store_;
  RetentionScopeTable retention_scopes_{store_};
  PendingObserver pending_observer_;
  RecordObserver record_observer_;
  std::set<NodeId> nodes_with_removed_locations_;
  uint64_t rewrite_request_count_ = 0;
};

}  // namespace quorumfs
