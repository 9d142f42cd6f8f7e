#include "metadata/sessions/read_lease_table.h"

#include "metadata/state/keys.h"
#include "metadata/state/varint_codec.h"

namespace quorumfs {

ReadLeaseTable::ReadLeaseTable(GroupStore& store) : store_(store) {
  store_.scan(keys::get_tag_begin(keys::kReadLeaseTag), keys::get_tag_end(keys::kReadLeaseTag),
              [&](std::string_view key, std::string_view value) {
                inodes_.emplace(keys::KeyParser(key).read_integer<InodeId>(),
                                VarintReader(value).read_varint() != 0);
                return true;
              });
}

void ReadLeaseTable::update_inodes(const proto::UpdateReadLeases& command) {
  for (const InodeId inode_id : command.added_file_ids()) add_inode(inode_id, false);
  for (const InodeId inode_id : command.added_directory_ids()) add_inode(inode_id, true);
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

void ReadLeaseTable::add_inode(InodeId inode_id, bool is_directory) {
  if (!inodes_.emplace(inode_id, is_directory).second) return;
  store_.put(keys::FixedKey(keys::kReadLeaseTag, inode_id), encode_varints(uint64_t{is_directory}));
}

}  // namespace quorumfs
