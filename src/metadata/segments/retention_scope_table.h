#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "proto/segments.pb.h"
#include "replication/group_store.h"

namespace quorumfs {

// The RetentionScope of each holder of retained data, for the segments that one partition owns.
// A scope only permits deletions, so it is always safe to lose one.
class RetentionScopeTable {
 public:
  static constexpr int kMaxRangeCount = 1024;

  explicit RetentionScopeTable(GroupStore& store) : store_(store) {}

  static std::string make_key(uint64_t holder_id);
  // Errors: kInvalidArgument.
  static Result<void> validate_scope(const proto::RetentionScope& scope);

  // Both are part of applying a command.
  void put_scope(const proto::RetentionScope& scope);
  void erase_scope(uint64_t holder_id);
  void drop_cache() { cached_scopes_.clear(); }

  // Also true if the holder has no scope.
  bool may_refer_to_segment(uint64_t holder_id, SegmentId segment_id) const;
  std::vector<uint64_t> list_holder_ids() const;

 private:
  GroupStore& store_;
  mutable std::map<uint64_t, std::optional<proto::RetentionScope>> cached_scopes_;
};

}  // namespace quorumfs
