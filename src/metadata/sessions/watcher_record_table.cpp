#include "metadata/sessions/watcher_record_table.h"

#include <algorithm>

#include "metadata/state/keys.h"

namespace quorumfs {

WatcherRecordTable::WatcherRecordTable(GroupStore& store) : store_(store) {
  store_.scan(keys::get_tag_begin(keys::kWatcherTag), keys::get_tag_end(keys::kWatcherTag),
              [&](std::string_view key, std::string_view) {
                keys::KeyParser parser(key);
                WatcherIds& client_ids =
                    records_[{parser.read_integer<InodeId>(), parser.read_integer<uint64_t>()}];
                client_ids.push_back(parser.read_integer<uint64_t>());
                return true;
              });
  for (const auto& [key, client_ids] : records_) update_unlisted_clients(key, client_ids);
}

void WatcherRecordTable::update_unlisted_clients(FileHandle key, const WatcherIds& client_ids) {
  if (!is_client_record_key(key)) return;
  unlisted_client_ids_.erase(key.generation);
  if (client_ids == WatcherIds{kAnyWatcherId}) unlisted_client_ids_.insert(key.generation);
}

WatcherIds WatcherRecordTable::get_watcher_ids(FileHandle handle) const {
  const auto found = records_.find(handle);
  return found == records_.end() ? WatcherIds() : found->second;
}

bool WatcherRecordTable::has_other_watcher(InodeId inode_id, uint64_t client_id) const {
  if (unlisted_client_ids_.size() > unlisted_client_ids_.count(client_id)) return true;
  if (inode_id == 0) return false;
  for (auto record = records_.lower_bound({inode_id, 0});
       record != records_.end() && record->first.inode_id == inode_id; ++record) {
    if (record->second.size() > 1 || record->second.front() != client_id) return true;
  }
  return false;
}

void WatcherRecordTable::update_records(const proto::UpdateWatcherRecords& command) {
  for (const proto::WatcherRecord& record : command.records()) {
    const FileHandle handle{record.inode_id(), record.generation()};
    const auto make_key = [&](uint64_t client_id) {
      return keys::FixedKey(keys::kWatcherTag, handle.inode_id, handle.generation, client_id);
    };
    WatcherIds& client_ids = records_[handle];
    for (const uint64_t client_id : client_ids) {
      if (!std::ranges::binary_search(record.client_ids(), client_id)) {
        store_.erase(make_key(client_id));
      }
    }
    for (const uint64_t client_id : record.client_ids()) {
      if (!std::ranges::binary_search(client_ids, client_id)) store_.put(make_key(client_id), {});
    }
    client_ids.assign(record.client_ids().begin(), record.client_ids().end());
    update_unlisted_clients(handle, client_ids);
    if (client_ids.empty()) records_.erase(handle);
  }
}

}  // namespace quorumfs
