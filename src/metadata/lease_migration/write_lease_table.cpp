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
              [&](std::string_view key, std::string_view value) {
                proto::WriteLeaseRecord record;
                QFS_CHECK(record.ParseFromArray(value.data(), value.size()));
                if (record.has_final_size()) {
                  ended_lease_keys_.emplace_back(key);
                } else {
                  leases_[record.inode_id()] = record;
                }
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

void WriteLeaseTable::put_record(proto::WriteLeaseRecord record) {
  store_.put_record(make_key(record), record);
  const InodeId inode_id = record.inode_id();
  leases_[inode_id] = std::move(record);
}

void WriteLeaseTable::erase_lease(InodeId inode_id) {
  if (const auto lease = leases_.extract(inode_id)) store_.erase(make_key(lease.mapped()));
}

void WriteLeaseTable::erase_ended_leases() {
  for (const std::string& key : std::exchange(ended_lease_keys_, {})) store_.erase(key);
}

void WriteLeaseTable::erase_all_records() {
  while (!leases_.empty()) erase_lease(leases_.begin()->first);
  erase_ended_leases();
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
