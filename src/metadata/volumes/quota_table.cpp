#include "metadata/volumes/quota_table.h"

#include "metadata/state/keys.h"

namespace quorumfs {

ExceededQuotas parse_exceeded_quotas(const proto::ExceededQuotaList& list) {
  ExceededQuotas quotas;
  for (const proto::ExceededQuota& quota : list.quotas()) {
    quotas[UsageKey::from_proto(quota)] = quota.is_byte_limit();
  }
  return quotas;
}

proto::ExceededQuotaList make_exceeded_quota_list(const ExceededQuotas& quotas) {
  proto::ExceededQuotaList list;
  for (const auto& [key, is_byte_limit] : quotas) {
    proto::ExceededQuota& quota = *list.add_quotas();
    key.copy_to_proto(quota);
    quota.set_is_byte_limit(is_byte_limit);
  }
  return list;
}

QuotaTable::QuotaTable(GroupStore& store) : store_(store) {
  proto::ExceededQuotaList list;
  if (store_.get_record(keys::FixedKey(keys::kUsageTag), list)) {
    exceeded_quotas_ = parse_exceeded_quotas(list);
  }
}

void QuotaTable::set_exceeded_quotas(const proto::ExceededQuotaList& list) {
  exceeded_quotas_ = parse_exceeded_quotas(list);
  store_.put_record(keys::FixedKey(keys::kUsageTag), list);
}

Result<void> QuotaTable::check_quotas(const proto::InodeAttributes& inode, bool is_creation) const {
  for (const UsageKey key :
       {UsageKey{inode.volume_id()}, UsageKey{inode.volume_id(), inode.uid()}}) {
    const auto found = exceeded_quotas_.find(key);
    if (found == exceeded_quotas_.end() || (!found->second && !is_creation)) continue;
    return make_error(ErrorCode::kQuotaExceeded, "{}volume_id={} has reached its {} limit",
                      key.uid ? fmt::format("uid={} in ", *key.uid) : "", key.volume_id,
                      found->second ? "byte" : "inode");
  }
  return {};
}

}  // namespace quorumfs
