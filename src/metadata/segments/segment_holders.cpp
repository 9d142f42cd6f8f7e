#include "metadata/segments/segment_holders.h"

#include "cluster/backup_retention.h"

namespace quorumfs {

std::vector<uint64_t> list_segment_holders(const proto::SegmentRecord& record,
                                           const proto::BackupRetention& retention,
                                           const RetentionScopeTable& scopes,
                                           bool are_fragments_deleted) {
  std::vector<uint64_t> holder_ids =
      list_backups_during_segment_lifetime(record, retention, are_fragments_deleted);
  std::erase_if(holder_ids, [&](uint64_t holder_id) {
    return !scopes.may_refer_to_segment(holder_id, record.layout().segment_id());
  });
  return holder_ids;
}

}  // namespace quorumfs
