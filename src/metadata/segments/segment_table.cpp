#include "metadata/segments/segment_table.h"

#include "common/key_encoding.h"
#include "common/range_set.h"
#include "common/stripe_geometry.h"
#include "metadata/segments/segment_keys.h"
#include "metadata/segments/segment_layout.h"

namespace quorumfs {

namespace {

// Keys are a tag and big-endian integers.
using keys::kFragmentTag;
using keys::kNodeTag;
using keys::kPendingTag;
using keys::kSegmentTag;
constexpr char kHeaderTag = keys::kSegmentHeaderTag;
constexpr char kMarkTag = 'm';       // segment id -> log index of the request
constexpr char kCandidateTag = 'c';  // segment id -> empty
constexpr char kMisplacedTag = 'r';  // segment id -> empty

}  // namespace

bool is_segment_pending(const proto::SegmentRecord& record) {
  return !record.is_sealed() || record.damage_stamp() != 0 ||
         record.layout().locations_size() > kShardCount;
}

uint64_t get_sealed_fragment_bytes(const proto::SegmentRecord& record) {
  return RangeSet::from_proto(record.sealed_ranges()).value_or(RangeSet()).get_total_length();
}

SegmentTable::SegmentTable(PartitionId partition_id, GroupStore& store)
    : partition_id_(partition_id), store_(store) {}

std::string SegmentTable::apply_command(std::string_view bytes, const ApplyContext& context) {
  proto::SegmentCommand command;
  if (!command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  for (const proto::SegmentUpdate& update : command.updates()) {
    apply_update(update, context.log_index);
  }
  proto::OpenSegmentResponse response;
  if (command.has_open_segment()) {
    response.set_segment_id(open_segment(command.open_segment(), context.log_index));
  }
  return response.SerializeAsString();
}

void SegmentTable::raise_epoch(Epoch epoch) {
  proto::SegmentTableHeader header = get_header();
  if (epoch <= header.epoch()) return;
  header.set_epoch(epoch);
  header.set_next_counter(0);
  store_.put_record(encode_key(kHeaderTag), header);
}

void SegmentTable::invalidate_locations() {
  proto::SegmentTableHeader header = get_header();
  header.set_has_stale_locations(true);
  store_.put_record(encode_key(kHeaderTag), header);
  for (auto& [node_id, node] : get_nodes()) {
    node.clear_verified_incarnation();
    store_.put_record(encode_key(kNodeTag, node_id), node);
  }
}

std::optional<proto::SegmentRecord> SegmentTable::find_segment(SegmentId segment_id) const {
  proto::SegmentRecord record;
  if (!store_.get_record(encode_key(kSegmentTag, segment_id), record)) return std::nullopt;
  return record;
}

bool SegmentTable::is_reclaimed(SegmentId segment_id) const {
  const proto::SegmentTableHeader header = get_header();
  return get_segment_owner(segment_id) == partition_id_ &&
         segment_id < make_segment_id(partition_id_, header.epoch(), header.next_counter()) &&
         !store_.get_view(encode_key(kSegmentTag, segment_id)) && !store_.has_failed();
}

proto::StorageNodeRecord SegmentTable::get_node(NodeId node_id) const {
  proto::StorageNodeRecord node;
  store_.get_record(encode_key(kNodeTag, node_id), node);
  return node;
}

std::map<NodeId, proto::StorageNodeRecord> SegmentTable::get_nodes() const {
  std::map<NodeId, proto::StorageNodeRecord> nodes;
  const std::string prefix = encode_key(kNodeTag);
  store_.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
    nodes[decode_key_integer<NodeId>(key, 1)].ParseFromArray(value.data(),
                                                             static_cast<int>(value.size()));
    return true;
  });
  return nodes;
}

std::vector<SegmentId> SegmentTable::list_segments(SegmentId start_id, size_t limit) const {
  return list_index(encode_key(kSegmentTag), start_id, limit);
}

std::vector<SegmentId> SegmentTable::list_pending_segments(SegmentId start_id, size_t limit) const {
  return list_index(encode_key(kPendingTag), start_id, limit);
}

std::vector<SegmentId> SegmentTable::list_node_segments(NodeId node_id, SegmentId start_id,
                                                        size_t limit) const {
  return list_index(encode_key(kFragmentTag, node_id), start_id, limit);
}

std::vector<SegmentId> SegmentTable::list_compaction_candidates(SegmentId start_id,
                                                                size_t limit) const {
  return list_index(encode_key(kCandidateTag), start_id, limit);
}

std::vector<SegmentId> SegmentTable::list_misplaced_segments(SegmentId start_id,
                                                             size_t limit) const {
  return list_index(encode_key(kMisplacedTag), start_id, limit);
}

bool SegmentTable::is_segment_misplaced(SegmentId segment_id) const {
  return store_.get_view(encode_key(kMisplacedTag, segment_id)).has_value();
}

std::vector<SegmentTable::MarkRequest> SegmentTable::list_mark_requests(SegmentId start_id,
                                                                        size_t limit) const {
  std::vector<MarkRequest> requests;
  store_.scan(encode_key(kMarkTag, start_id), get_prefix_end(encode_key(kMarkTag)),
              [&](std::string_view key, std::string_view value) {
                requests.push_back({decode_key_integer<SegmentId>(key, 1),
                                    decode_key_integer<uint64_t>(value, 0)});
                return requests.size() < limit;
              });
  return requests;
}

proto::SegmentTableHeader SegmentTable::get_header() const {
  proto::SegmentTableHeader header;
  store_.get_record(encode_key(kHeaderTag), header);
  return header;
}

std::vector<SegmentId> SegmentTable::list_index(const std::string& prefix, SegmentId start_id,
                                                size_t limit) const {
  std::vector<SegmentId> segment_ids;
  store_.scan(encode_key(prefix, start_id), get_prefix_end(prefix),
              [&](std::string_view key, std::string_view) {
                segment_ids.push_back(decode_key_integer<SegmentId>(key, prefix.size()));
                return segment_ids.size() < limit;
              });
  return segment_ids;
}

SegmentId SegmentTable::open_segment(const proto::OpenSegmentRequest& request, uint64_t log_index) {
  raise_epoch(request.min_epoch());
  proto::SegmentTableHeader header = get_header();
  if (header.next_counter() >= kMaxSegmentCounter) return 0;
  const SegmentId segment_id =
      make_segment_id(partition_id_, header.epoch(), header.next_counter());
  header.set_next_counter(header.next_counter() + 1);
  store_.put_record(encode_key(kHeaderTag), header);

  LocationList locations;
  for (int shard_index = 0; shard_index < request.node_ids_size(); ++shard_index) {
    *locations.Add() = make_location(shard_index, request.node_ids(shard_index));
  }
  insert_segment(segment_id, locations, log_index);
  if (pending_observer_) pending_observer_(segment_id, /*is_new=*/true);
  return segment_id;
}

void SegmentTable::insert_segment(SegmentId segment_id, const LocationList& locations,
                                  uint64_t log_index) {
  proto::SegmentTableHeader header = get_header();
  header.set_segment_count(header.segment_count() + 1);
  store_.put_record(encode_key(kHeaderTag), header);

  proto::SegmentRecord record;
  record.mutable_layout()->set_segment_id(segment_id);
  for (const proto::FragmentLocation& location : locations) add_location(record, location);
  store_segment(record);
  store_.put(encode_key(kMarkTag, segment_id), encode_key(log_index));
}

void SegmentTable::apply_update(const proto::SegmentUpdate& update, uint64_t log_index) {
  if (update.has_set_verified_node()) {
    const NodeId node_id = update.set_verified_node().node_id();
    proto::StorageNodeRecord node = get_node(node_id);
    node.set_verified_incarnation(update.set_verified_node().incarnation());
    if (node.fragment_count() > 0) store_.put_record(encode_key(kNodeTag, node_id), node);
    return;
  }
  if (update.has_set_indexed_rack()) {
    const NodeId node_id = update.set_indexed_rack().node_id();
    proto::StorageNodeRecord node = get_node(node_id);
    node.set_indexed_rack(update.set_indexed_rack().rack());
    if (node.fragment_count() > 0) store_.put_record(encode_key(kNodeTag, node_id), node);
    return;
  }
  if (update.has_set_indexed_rack_limit()) {
    proto::SegmentTableHeader header = get_header();
    header.set_indexed_rack_limit(update.set_indexed_rack_limit());
    return store_.put_record(encode_key(kHeaderTag), header);
  }
  if (update.has_set_sweep_start_id()) {
    proto::SegmentTableHeader header = get_header();
    header.set_sweep_start_id(update.set_sweep_start_id());
    return store_.put_record(encode_key(kHeaderTag), header);
  }
  if (update.has_set_retention_scope())
    return retention_scopes_.put_scope(update.set_retention_scope());
  if (update.has_erase_retention_scope())
    return retention_scopes_.erase_scope(update.erase_retention_scope());
  if (update.has_confirm_locations()) {
    proto::SegmentTableHeader header = get_header();
    header.set_has_stale_locations(false);
    return store_.put_record(encode_key(kHeaderTag), header);
  }
  const SegmentId segment_id = update.segment_id();
  if (update.has_adopt_segment() && is_reclaimed(segment_id)) {
    insert_segment(segment_id, update.adopt_segment().locations(), log_index);
    if (pending_observer_) pending_observer_(segment_id, /*is_new=*/false);
    return;
  }
  std::optional<proto::SegmentRecord> record = find_segment(segment_id);
  if (!record) return;
  switch (update.change_case()) {
    case proto::SegmentUpdate::kAddLocation:
      add_location(*record, update.add_location());
      break;
    case proto::SegmentUpdate::kAdoptLocation:
      adopt_location(*record, update.adopt_location());
      record->set_damage_stamp(log_index);
      break;
    case proto::SegmentUpdate::kSeal:
      seal_segment(*record, update.seal());
      break;
    case proto::SegmentUpdate::kRecordUsage:
      record_usage(*record, update.record_usage());
      break;
    case proto::SegmentUpdate::kSetDebtTimestamps:
      *record->mutable_debt_timestamps() = update.set_debt_timestamps().timestamps();
      break;
    case proto::SegmentUpdate::kReportDamage:
      record->set_damage_stamp(log_index);
      break;
    case proto::SegmentUpdate::kRequestRewrite:
      if (record->is_retained()) return;
      record->set_needs_rewrite(true);
      ++rewrite_request_count_;
      store_.put(encode_key(kCandidateTag, segment_id), {});
      break;
    case proto::SegmentUpdate::kRecordDuplication:
      if (record->live_bytes() > record->duplicated_bytes()) {
        proto::SegmentTableHeader header = get_header();
        header.set_duplicated_bytes(header.duplicated_bytes() + record->live_bytes() -
                                    record->duplicated_bytes());
        store_.put_record(encode_key(kHeaderTag), header);
        record->set_duplicated_bytes(record->live_bytes());
      }
      break;
    case proto::SegmentUpdate::kRequestMark:
      return store_.put(encode_key(kMarkTag, segment_id), encode_key(log_index));
    case proto::SegmentUpdate::kSetMisplaced:
      if (!update.set_misplaced()) return store_.erase(encode_key(kMisplacedTag, segment_id));
      return store_.put(encode_key(kMisplacedTag, segment_id), {});
    case proto::SegmentUpdate::kDeleteSegment:
      return delete_segment(*record);
    case proto::SegmentUpdate::kRemoveCandidate:
      if (record->live_bytes() != update.remove_candidate() || record->needs_rewrite()) return;
      return store_.erase(encode_key(kCandidateTag, segment_id));
    default:
      return;
  }
  store_segment(*record);
  if (record->damage_stamp() == log_index && pending_observer_) {
    pending_observer_(segment_id, /*is_new=*/false);
  }
}

void SegmentTable::add_location(proto::SegmentRecord& record,
                                const proto::FragmentLocation& location) {
  if (!is_location_allowed(record, location)) return;
  LocationList& locations = *record.mutable_layout()->mutable_locations();
  const auto existing = std::ranges::find_if(
      locations, [&](const auto& other) { return is_same_location(other, location); });
  if (existing == locations.end()) {
    add_node_index_entry(location.node_id(), record.layout().segment_id());
  } else {
    locations.erase(existing);
  }
  *locations.Add() = location;
}

void SegmentTable::adopt_location(proto::SegmentRecord& record,
                                  const proto::FragmentLocation& location) {
  if (contains_location(record.layout().locations(), location) ||
      contains_location(record.retired_locations(), location)) {
    return;
  }
  const std::optional<uint32_t> dropped_index = drop_location(record, location.node_id());
  if (dropped_index && get_primary_node(record.layout(), *dropped_index) == 0) {
    add_location(record, make_location(*dropped_index, get_placeholder_node(*dropped_index)));
  }
  drop_location(record, get_placeholder_node(location.shard_index()));
  add_location(record, location);
}

std::optional<uint32_t> SegmentTable::drop_location(proto::SegmentRecord& record, NodeId node_id) {
  LocationList& locations = *record.mutable_layout()->mutable_locations();
  const auto location = std::ranges::find(locations, node_id, &proto::FragmentLocation::node_id);
  if (location == locations.end()) return std::nullopt;
  const uint32_t shard_index = location->shard_index();
  locations.erase(location);
  remove_node_index_entry(node_id, record.layout().segment_id());
  return shard_index;
}

void SegmentTable::seal_segment(proto::SegmentRecord& record,
                                const proto::SegmentUpdate::Seal& seal) {
  const proto::SegmentLayout layout = record.layout();
  if (!std::ranges::equal(layout.locations(), seal.checked_locations(), is_same_location)) return;
  record.mutable_layout()->clear_locations();
  for (const proto::FragmentLocation& location : layout.locations()) {
    if (get_primary_node(layout, location.shard_index()) == location.node_id()) {
      *record.mutable_layout()->add_locations() = location;
    } else {
      *record.add_retired_locations() = location;
      remove_node_index_entry(location.node_id(), layout.segment_id());
    }
  }
  record.set_is_sealed(true);
  *record.mutable_sealed_ranges() = seal.ranges();
  record.clear_debt_timestamps();
  if (record.damage_stamp() == seal.resolved_damage_stamp()) record.set_damage_stamp(0);
}

void SegmentTable::record_usage(proto::SegmentRecord& record,
                                const proto::SegmentUpdate::Usage& usage) {
  const SegmentId segment_id = record.layout().segment_id();
  const bool is_retained = usage.live_bytes() == 0;
  if (record.live_bytes() != usage.live_bytes() || record.is_retained() != is_retained) {
    record.set_is_retained(is_retained);
    record.set_live_bytes(usage.live_bytes());
    record.set_live_bytes_changed_ns(usage.time_ns());
    record.set_retained_since_clock_ms(usage.retention_clock_ms());
  }
  if (usage.has_referring_partitions()) {
    *record.mutable_referring_partitions() = usage.referring_partitions();
  }
  if (is_retained) record.set_needs_rewrite(false);
  const std::string mark_key = encode_key(kMarkTag, segment_id);
  // The mark request of a retained segment stays, and leads to its deletion.
  if (!is_retained && store_.get_view(mark_key) == encode_key(usage.mark_stamp()))
    store_.erase(mark_key);
  if (usage.is_compaction_candidate() || record.needs_rewrite()) {
    store_.put(encode_key(kCandidateTag, segment_id), {});
  } else {
    store_.erase(encode_key(kCandidateTag, segment_id));
  }
}

void SegmentTable::delete_segment(const proto::SegmentRecord& record) {
  const SegmentId segment_id = record.layout().segment_id();
  for (const proto::FragmentLocation& location : record.layout().locations()) {
    remove_node_index_entry(location.node_id(), segment_id);
  }
  if (record_observer_) record_observer_(segment_id, {});
  for (const char tag : {kSegmentTag, kPendingTag, kMarkTag, kCandidateTag}) {
    store_.erase(encode_key(tag, segment_id));
  }
  if (is_segment_misplaced(segment_id)) store_.erase(encode_key(kMisplacedTag, segment_id));
  proto::SegmentTableHeader header = get_header();
  header.set_segment_count(header.segment_count() - 1);
  header.set_duplicated_bytes(header.duplicated_bytes() - record.duplicated_bytes());
  store_.put_record(encode_key(kHeaderTag), header);
}

void SegmentTable::store_segment(const proto::SegmentRecord& record) {
  const SegmentId segment_id = record.layout().segment_id();
  store_.put_record(encode_key(kSegmentTag, segment_id), record);
  if (record_observer_) record_observer_(segment_id, record);
  if (is_segment_pending(record)) {
    store_.put(encode_key(kPendingTag, segment_id), {});
  } else {
    store_.erase(encode_key(kPendingTag, segment_id));
  }
}

void SegmentTable::add_node_index_entry(NodeId node_id, SegmentId segment_id) {
  store_.put(encode_key(kFragmentTag, node_id, segment_id), {});
  proto::StorageNodeRecord node = get_node(node_id);
  node.set_fragment_count(node.fragment_count() + 1);
  store_.put_record(encode_key(kNodeTag, node_id), node);
}

void SegmentTable::remove_node_index_entry(NodeId node_id, SegmentId segment_id) {
  store_.erase(encode_key(kFragmentTag, node_id, segment_id));
  nodes_with_removed_locations_.insert(node_id);
  proto::StorageNodeRecord node = get_node(node_id);
  node.set_fragment_count(node.fragment_count() - 1);
  if (node.fragment_count() > 0) {
    store_.put_record(encode_key(kNodeTag, node_id), node);
  } else {
    store_.erase(encode_key(kNodeTag, node_id));
  }
}

}  // namespace quorumfs
