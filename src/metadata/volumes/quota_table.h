#pragma once

#include <map>

#include "common/result.h"
#include "protocol/volume_methods.h"
#include "replication/group_store.h"

namespace quorumfs {

// The value is ExceededQuota.is_byte_limit.
using ExceededQuotas = std::map<UsageKey, bool>;

ExceededQuotas parse_exceeded_quotas(const proto::ExceededQuotaList& list);
proto::ExceededQuotaList make_exceeded_quota_list(const ExceededQuotas& quotas);

// A partition's replicated copy of the quotas that are exceeded in the whole cluster.
class QuotaTable {
 public:
  explicit QuotaTable(GroupStore& store);

  const ExceededQuotas& get_exceeded_quotas() const { return exceeded_quotas_; }
  void set_exceeded_quotas(const proto::ExceededQuotaList& list);

  // A byte limit refuses both, and an inode limit only the creation. Errors: kQuotaExceeded.
  Result<void> check_write(const proto::InodeAttributes& inode) const {
    return exceeded_quotas_.empty() ? Result<void>() : check_quotas(inode, /*is_creation=*/false);
  }
  Result<void> check_creation(const proto::InodeAttributes& inode) const {
    return check_quotas(inode, /*is_creation=*/true);
  }

 private:
  Result<void> check_quotas(const proto::InodeAttributes& inode, bool is_creation) const;

  GroupStore& store_;
  ExceededQuotas exceeded_quotas_;
};

}  // namespace quorumfs
