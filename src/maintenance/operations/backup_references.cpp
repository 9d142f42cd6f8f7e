#include "maintenance/operations/backup_references.h"

#include <algorithm>

#include "metadata/segments/retention_scope_table.h"
#include "metadata/segments/segment_keys.h"
#include "metadata/state/keys.h"

namespace quorumfs {
namespace {

// Unreferenced segments between two referenced ones.
struct Gap {
  SegmentId previous_id = 0;
  SegmentId next_id = 0;
  // Without those that are recorded as unreferenced, which the retention clock usually excludes.
  uint64_t segment_count = 0;
};

}  // namespace

void BackupReferences::add_page(
    const google::protobuf::RepeatedPtrField<proto::KeyValueRecord>& records) {
  proto::SegmentRecord segment;
  for (const proto::KeyValueRecord& record : records) {
    if (record.key().starts_with(keys::kReferenceTag)) {
      get_state(decode_key_integer<SegmentId>(record.key(), 1)).is_referenced = true;
    } else if (record.key().starts_with(keys::kSegmentTag) &&
               segment.ParseFromString(record.value())) {
      get_state(segment.layout().segment_id()).is_recorded_as_unreferenced = segment.is_retained();
    }
  }
}

Result<void> BackupReferences::check_references() const {
  int64_t segment_count = 0;
  for (const auto& [owner, states] : segments_) {
    for (const auto& [segment_id, state] : states) {
      if (state.is_referenced && state.is_recorded_as_unreferenced) ++segment_count;
    }
  }
  if (segment_count == 0) return {};
  return make_error(ErrorCode::kConflict,
                    "{} segments of files that a recovery has returned are still recorded as "
                    "unreferenced; run `quorumfs gc run` first",
                    segment_count);
}

proto::RetentionScope BackupReferences::make_scope(uint64_t backup_id, PartitionId owner) const {
  proto::RetentionScope scope;
  scope.set_holder_id(backup_id);
  if (!segments_.contains(owner)) return scope;
  std::vector<Gap> gaps;
  std::optional<Gap> open_gap;
  std::optional<SegmentId> last_referenced_id;
  for (const auto& [segment_id, state] : segments_.at(owner)) {
    if (state.is_referenced) {
      if (!last_referenced_id) scope.add_first_segment_ids(segment_id);
      if (open_gap) gaps.push_back({open_gap->previous_id, segment_id, open_gap->segment_count});
      open_gap.reset();
      last_referenced_id = segment_id;
    } else if (last_referenced_id) {
      if (!open_gap) open_gap = Gap{.previous_id = *last_referenced_id};
      if (!state.is_recorded_as_unreferenced) ++open_gap->segment_count;
    }
  }
  if (!last_referenced_id) return scope;
  if (std::ssize(gaps) >= RetentionScopeTable::kMaxRangeCount) {
    std::ranges::sort(gaps, std::greater(),
                      [](const Gap& gap) { return std::pair(gap.segment_count, gap.next_id); });
    gaps.resize(RetentionScopeTable::kMaxRangeCount - 1);
    std::ranges::sort(gaps, {}, &Gap::next_id);
  }
  for (const Gap& gap : gaps) {
    scope.add_last_segment_ids(gap.previous_id);
    scope.add_first_segment_ids(gap.next_id);
  }
  scope.add_last_segment_ids(*last_referenced_id);
  return scope;
}

}  // namespace quorumfs
