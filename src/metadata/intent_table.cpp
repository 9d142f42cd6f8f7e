#include "metadata/intent_table.h"

#include <algorithm>
#include <limits>

#include "common/result.h"
#include "metadata/keys.h"

namespace quorumfs {

IntentTable::IntentTable(GroupStore& store) : store_(store) {
  store.scan(keys::get_tag_begin(keys::kIntentTag), keys::get_tag_end(keys::kIntentTag),
             [&](std::string_view, std::string_view value) {
               proto::WriteIntent intent;
               QFS_CHECK(intent.ParseFromArray(value.data(), static_cast<int>(value.size())));
               stored_inode_ids_.push_back(intent.write().inode_id());
               insert_intent(std::move(intent));
               return true;
             });
}

const proto::WriteIntent* IntentTable::find_intent(InodeId inode_id) const {
  const auto found = intents_.find(inode_id);
  return found == intents_.end() ? nullptr : &found->second;
}

const proto::WriteIntent* IntentTable::find_intent(const IntentId& intent_id) const {
  const proto::WriteIntent* intent = find_intent(intent_id.inode_id);
  return intent != nullptr && get_intent_id(*intent) == intent_id ? intent : nullptr;
}

Epoch IntentTable::get_lowest_epoch() const {
  Epoch epoch = std::numeric_limits<Epoch>::max();
  for (const auto& [inode_id, intent] : intents_) {
    epoch = std::min(epoch, get_segment_epoch(intent.write().extents(0).segment_id()));
  }
  return epoch;
}

void IntentTable::insert_intent(proto::WriteIntent intent) {
  ++change_count_;
  const InodeId inode_id = intent.write().inode_id();
  intents_.emplace(inode_id, std::move(intent));
}

proto::WriteIntent IntentTable::extract_intent(InodeId inode_id) {
  ++change_count_;
  return std::move(intents_.extract(inode_id).mapped());
}

void IntentTable::flush_to_store() {
  for (const InodeId inode_id : std::exchange(stored_inode_ids_, {})) {
    store_.erase(keys::FixedKey(keys::kIntentTag, inode_id));
  }
  for (const auto& [inode_id, intent] : intents_) {
    store_.put_record(keys::FixedKey(keys::kIntentTag, inode_id), intent);
    stored_inode_ids_.push_back(inode_id);
  }
}

}  // namespace quorumfs
