#include "maintenance/operations/backup_reference_check.h"

#include <algorithm>

#include "metadata/segments/segment_keys.h"
#include "metadata/state/keys.h"
#include "proto/segments.pb.h"

namespace quorumfs {

void BackupReferenceCheck::add_page(const proto::KeyValueRecordList& page) {
  proto::SegmentRecord segment;
  for (const proto::KeyValueRecord& record : page.records()) {
    if (record.key().starts_with(keys::kReferenceTag)) {
      referenced_ids_.insert(decode_key_integer<SegmentId>(record.key(), 1));
    } else if (record.key().starts_with(keys::kSegmentTag) &&
               segment.ParseFromString(record.value()) && segment.is_retained()) {
      retained_ids_.push_back(segment.layout().segment_id());
    }
  }
}

Result<void> BackupReferenceCheck::check_references() const {
  const auto segment_count = std::ranges::count_if(
      retained_ids_, [&](SegmentId segment_id) { return referenced_ids_.contains(segment_id); });
  if (segment_count == 0) return {};
  return make_error(ErrorCode::kConflict,
                    "{} segments of files that a recovery has returned are still recorded as "
                    "unreferenced; run `quorumfs gc run` first",
                    segment_count);
}

}  // namespace quorumfs
