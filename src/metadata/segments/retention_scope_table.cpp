#include "metadata/segments/retention_scope_table.h"

#include <algorithm>

#include "common/key_encoding.h"

namespace quorumfs {
namespace {
constexpr char kRetentionScopeTag = 't';  // holder id -> RetentionScope
}  // namespace

std::string RetentionScopeTable::make_key(uint64_t holder_id) {
  return encode_key(kRetentionScopeTag, holder_id);
}

Result<void> RetentionScopeTable::validate_scope(const proto::RetentionScope& scope) {
  const int range_count = scope.first_segment_ids_size();
  // Holder 0 stands for many backups.
  bool is_valid = scope.holder_id() != 0 && range_count <= kMaxRangeCount &&
                  range_count == scope.last_segment_ids_size();
  for (int i = 0; is_valid && i < range_count; ++i) {
    is_valid = scope.first_segment_ids(i) <= scope.last_segment_ids(i) &&
               (i == 0 || scope.last_segment_ids(i - 1) < scope.first_segment_ids(i));
  }
  if (is_valid) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "holder_id={:016x}: expected a nonzero id with up to {} ascending, disjoint ranges",
      scope.holder_id(), kMaxRangeCount);
}

void RetentionScopeTable::put_scope(const proto::RetentionScope& scope) {
  cached_scopes_.erase(scope.holder_id());
  store_.put_record(make_key(scope.holder_id()), scope);
}

void RetentionScopeTable::erase_scope(uint64_t holder_id) {
  cached_scopes_.erase(holder_id);
  store_.erase(make_key(holder_id));
}

bool RetentionScopeTable::may_refer_to_segment(uint64_t holder_id, SegmentId segment_id) const {
  auto cached = cached_scopes_.find(holder_id);
  if (cached == cached_scopes_.end()) {
    std::optional<proto::RetentionScope> scope;
    if (!store_.get_record(make_key(holder_id), scope.emplace())) scope.reset();
    cached = cached_scopes_.emplace(holder_id, std::move(scope)).first;
  }
  if (!cached->second) return true;
  const auto& last_ids = cached->second->last_segment_ids();
  const auto index = static_cast<int>(
      std::lower_bound(last_ids.begin(), last_ids.end(), segment_id) - last_ids.begin());
  return index < last_ids.size() && cached->second->first_segment_ids(index) <= segment_id;
}

std::vector<uint64_t> RetentionScopeTable::list_holder_ids() const {
  std::vector<uint64_t> holder_ids;
  const std::string prefix = encode_key(kRetentionScopeTag);
  store_.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    holder_ids.push_back(decode_key_integer<uint64_t>(key, prefix.size()));
    return true;
  });
  return holder_ids;
}

}  // namespace quorumfs
