#include "metadata/snapshots/preserved_parents.h"

#include "metadata/state/keys.h"

namespace quorumfs {

void update_preserved_inodes(GroupStore& store, const proto::InodeAttributes& inode,
                             SnapshotId stamp,
                             const std::function<void(proto::InodeAttributes&)>& change) {
  const std::string key = encode_key(keys::kInodeTag, inode.inode_id());
  std::vector<std::pair<std::string, RowLifetime>> versions;
  scan_preserved_rows(store, make_preserved_key(key, stamp + 1),
                      make_preserved_key(key, UINT64_MAX), [&](const PreservedRow& row) {
                        if (row.lifetime.volume_id == inode.volume_id())
                          versions.emplace_back(row.value, row.lifetime);
                        return true;
                      });
  for (auto& [value, lifetime] : versions) {
    put_preserved_row(store, {key, value, {lifetime.volume_id, lifetime.birth_id, stamp}});
    lifetime.birth_id = std::max(lifetime.birth_id, stamp);
    proto::InodeRecord record;
    QFS_CHECK(record.ParseFromString(value));
    record.set_birth_id(lifetime.birth_id);
    change(*record.mutable_attributes());
    put_preserved_row(store, {key, record.SerializeAsString(), lifetime});
  }
}

}  // namespace quorumfs
