#include "metadata/operations/operation.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

MutationTargets list_quota_targets(const proto::MutationRequest&) {
  MutationTargets targets;
  targets.set_administers_volume();
  return targets;
}

NextStep plan_quota_change(const proto::Transaction& transaction) {
  if (!transaction.steps().empty()) return std::nullopt;
  return make_inode_step(proto::TransactionStep::UPDATE_CATALOG, kRootInodeId);
}

}  // namespace

const Operation kSetQuotaOperation{.list_targets = list_quota_targets,
                                   .plan_next_step = plan_quota_change};

}  // namespace quorumfs
