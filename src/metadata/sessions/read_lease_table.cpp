#include "metadata/sessions/read_lease_table.h"

#include "metadata/state/keys.h"
#include "metadata/state/varint_codec.h"

namespace quorumfs {

ReadLeaseTable::ReadLeaseTable(GroupStore& store) : store_(store) {
  store_.scan(keys::get_tag_begin(keys::kReadLeaseTag), keys::get_tag_end(keys::kReadLeaseTag),
              [&](std::string_view key, std::string_view value) {
                inodes_.emplace(keys::KeyParser(key).read_integer<InodeId>(),
                                VarintReader(value).read_varint());
                return true;
              });
}

void ReadLeaseTable::update_inodes(const proto::UpdateReadLeases& command) {
  for (const InodeId inode_id : command.added_file_ids()) add_inode(inode_id, 0);
  for (const InodeId inode_id : command.added_directory_ids())
    add_inode(inode_id, std::max(command.duration_ms(), 1U));
  for (const InodeId inode_id : command.removed_inode_ids()) {
    if (inodes_.erase(inode_id) > 0) store_.erase(keys::FixedKey(keys::kReadLeaseTag, inode_id));
    contended_inodes_.erase(inode_id);
  }
}

Result<void> ReadLeaseTable::check_not_leased(InodeId inode_id) {
  if (!inodes_.contains(inode_id)) return {};
  contended_inodes_.insert(inode_id);
  return make_error(ErrorCode::kConflict, "inode_id={} has read leases", inode_id);
}

void ReadLeaseTable::add_inode(InodeId inode_id, uint64_t duration_ms) {
  uint64_t& max_duration_ms = inodes_[inode_id];
  max_duration_ms = std::max(max_duration_ms, duration_ms);
  store_.put(keys::FixedKey(keys::kReadLeaseTag, inode_id), encode_varints(max_duration_ms));
}

}  // namespace quorumfs
