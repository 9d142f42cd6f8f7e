#include "metadata/lease_migration/write_lease_table.h"

#include <limits>

#include "metadata/state/keys.h"

namespace quorumfs {
namespace {

auto make_key(const proto::WriteLeaseRecord& record) {
  return keys::FixedKey(keys::kWriteLeaseTag, record.inode_id(), record.lease().lease_id());
}

}  // namespace

Epoch get_lowest_epoch(const proto::WriteLease& lease) {
  Epoch epoch = std::numeric_limits<Epoch>::max();
  for (const proto::LeasedSegment& segment : lease.segments()) {
    epoch = std::min(epoch, get_segment_epoch(segment.segment_id()));
  }
  return epoch;
}

WriteLeaseTable::WriteLeaseTable(GroupStore& store) : store_(store) {
  store_.scan(keys::get_tag_begin(keys::kWriteLeaseTag), keys::get_tag_end(keys::kWriteLeaseTag),
              [&](std::string_view, std::string_view value) {
                proto::WriteLeaseRecord record;
                QFS_CHECK(record.ParseFromArray(value.data(), value.size()));
                index_record(std::move(record));
                return true;
              });
}

const proto::WriteLeaseRecord* WriteLeaseTable::find_lease(InodeId inode_id) const {
  const auto found = leases_.find(inode_id);
  return found == leases_.end() ? nullptr : &found->second;
}

const proto::WriteLeaseRecord* WriteLeaseTable::find_lease(InodeId inode_id,
                                                           uint64_t lease_id) const {
  const proto::WriteLeaseRecord* record = find_lease(inode_id);
  return record != nullptr && record->lease().lease_id() == lease_id ? record : nullptr;
}

const proto::WriteLeaseRecord* WriteLeaseTable::find_ended_lease(InodeId inode_id,
                                                                 uint64_t lease_id) const {
  const auto found = ended_leases_.find({inode_id, lease_id});
  return found == ended_leases_.end() ? nullptr : &found->second;
}

void WriteLeaseTable::put_record(proto::WriteLeaseRecord record) {
  store_.put_record(make_key(record), record);
  index_record(std::move(record));
}

void WriteLeaseTable::index_record(proto::WriteLeaseRecord record) {
  proto::WriteLeaseRecord& entry =
      record.has_final_size() ? ended_leases_[{record.inode_id(), record.lease().lease_id()}]
                              : leases_[record.inode_id()];
  entry = std::move(record);
}

void WriteLeaseTable::erase_lease(InodeId inode_id) {
  if (const auto lease = leases_.extract(inode_id)) store_.erase(make_key(lease.mapped()));
}

void WriteLeaseTable::erase_ended_leases(Epoch session_watermark) {
  std::erase_if(ended_leases_, [&](const auto& entry) {
    if (entry.second.session_epoch() >= session_watermark) return false;
    store_.erase(make_key(entry.second));
    return true;
  });
}

void WriteLeaseTable::erase_all_records() {
  while (!leases_.empty()) erase_lease(leases_.begin()->first);
  erase_ended_leases(std::numeric_limits<Epoch>::max());
}

Result<void> WriteLeaseTable::check_not_leased(InodeId inode_id) const {
  if (!leases_.contains(inode_id)) return {};
  return make_error(ErrorCode::kConflict, "the write lease of inode_id={} is not migrated yet",
                    inode_id);
}

bool WriteLeaseTable::has_blocked_lease(InodeId inode_id) const {
  const proto::WriteLeaseRecord* record = find_lease(inode_id);
  return record != nullptr && record->is_blocked();
}

Epoch WriteLeaseTable::limit_watermark(Epoch commit_watermark) const {
  for (const auto& [inode_id, record] : leases_) {
    commit_watermark = std::min(commit_watermark, get_lowest_epoch(record.lease()));
  }
  return commit_watermark;
}

}  // namespace quorumfs
