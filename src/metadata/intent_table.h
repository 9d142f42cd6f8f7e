#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "common/ids.h"
#include "proto/partition.pb.h"
#include "replication/group_store.h"

namespace quorumfs {

struct IntentId {
  InodeId inode_id = 0;
  uint64_t client_id = 0;
  uint64_t sequence = 0;

  auto operator<=>(const IntentId&) const = default;
};

inline IntentId get_intent_id(const proto::WriteIntent& intent) {
  return {intent.write().inode_id(), intent.session().client_id(), intent.session().sequence()};
}

// The unresolved write intents of a partition, at most one per inode. They are all in memory, and
// most are resolved before they reach the store.
class IntentTable {
 public:
  explicit IntentTable(GroupStore& store);

  // These return null if there is none. The result is valid until the next change.
  const proto::WriteIntent* find_intent(InodeId inode_id) const;
  const proto::WriteIntent* find_intent(const IntentId& intent_id) const;
  const absl::btree_map<InodeId, proto::WriteIntent>& get_intents() const { return intents_; }
  bool is_empty() const { return intents_.empty(); }
  // Returns the lowest epoch of the intents' segments, or the highest value without intents.
  Epoch get_lowest_epoch() const;
  uint64_t get_change_count() const { return change_count_; }

  void insert_intent(proto::WriteIntent intent);
  // The inode must have an intent.
  proto::WriteIntent extract_intent(InodeId inode_id);
  void flush_to_store();

 private:
  GroupStore& store_;
  absl::btree_map<InodeId, proto::WriteIntent> intents_;
  std::vector<InodeId> stored_inode_ids_;
  uint64_t change_count_ = 0;
};

}  // namespace quorumfs
