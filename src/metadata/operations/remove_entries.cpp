// Each name runs as the transaction of a RemoveEntry, so both operations make the same checks.
#include "metadata/operations/operation.h"
#include "metadata/operations/request_validation.h"
#include "metadata/transactions/transaction_steps.h"
#include "protocol/metadata_methods.h"

namespace quorumfs {
namespace {

MutationTargets list_batch_targets(const proto::MutationRequest& request) {
  MutationTargets targets{.required_feature = &kBatchRemovalFeature};
  for (const std::string& name : request.remove_entries().names()) {
    targets.unlinked_entries.push_back({request.remove_entries().directory_id(), name});
  }
  return targets;
}

Result<void> validate_batch(const proto::MutationRequest& request) {
  return validate_list_length("names", request.remove_entries().names_size(),
                              kMaxRemovalBatchLength);
}

proto::MutationResponse remove_local_entries(const Mutation& mutation, PartitionTables& tables) {
  const proto::RemoveEntries& batch = mutation.request.remove_entries();
  proto::Transaction transaction;
  set_log_revision(transaction, mutation.log_revision);
  transaction.set_time_ns(mutation.time_ns);
  transaction.set_cut_id(tables.header.cut_id());
  *transaction.mutable_principal() = mutation.principal;
  *transaction.mutable_request()->mutable_session() = mutation.request.session();
  proto::RemoveEntry& removal = *transaction.mutable_request()->mutable_remove_entry();
  removal.set_directory_id(batch.directory_id());

  proto::MutationResponse response;
  for (int index = 0; index < batch.names_size(); ++index) {
    removal.set_name(batch.names(index));
    transaction.clear_steps();
    const auto next_partition = prepare_steps(tables, transaction, /*branch_id=*/0);
    if (next_partition && !next_partition->has_value()) {
      kRemoveEntryOperation.plan_entry_changes(transaction);
      commit_steps(tables, transaction);
    } else if (!has_error(next_partition, ErrorCode::kNotFound)) {
      response.add_skipped_indexes(index);
    }
  }
  return response;
}

}  // namespace

const Operation kRemoveEntriesOperation{.list_targets = list_batch_targets,
                                        .validate_request = validate_batch,
                                        .apply_batch = remove_local_entries};

}  // namespace quorumfs
