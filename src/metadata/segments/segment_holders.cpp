#include "metadata/segments/segment_holders.h"

#include "cluster/backup_retention.h"

namespace quorumfs {
namespace {

// A restore or a recovery can lose a scope, and return the records of segments that it has freed.
// A backup without a creation time precedes 0.6.0, and never had a scope.
bool may_have_lost_scope(uint64_t backup_id, const proto::BackupRetention& retention,
                         const std::vector<uint64_t>& scoped_holder_ids) {
  const auto backup =
      std::ranges::find(retention.backups(), backup_id, &proto::RetainedBackup::backup_id);
  return backup != retention.backups().end() && backup->creation_time_ns() != 0 &&
         !std::ranges::binary_search(scoped_holder_ids, backup_id);
}

}  // namespace

std::vector<uint64_t> list_segment_holders(const proto::SegmentRecord& record,
                                           const proto::BackupRetention& retention,
                                           const RetentionScopeTable& scopes,
                                           bool are_fragments_deleted) {
  std::vector<uint64_t> holder_ids =
      list_backups_during_segment_lifetime(record, retention, are_fragments_deleted);
  std::erase_if(holder_ids, [&](uint64_t holder_id) {
    return !scopes.may_refer_to_segment(holder_id, record.layout().segment_id());
  });
  if (are_fragments_deleted) {
    const std::vector<uint64_t> scoped_holder_ids = scopes.list_holder_ids();
    std::erase_if(holder_ids, [&](uint64_t holder_id) {
      return may_have_lost_scope(holder_id, retention, scoped_holder_ids);
    });
  }
  return holder_ids;
}

}  // namespace quorumfs
