// Turns a namespace mutation into steps. These functions depend only on the transaction, so any
// partition can continue a plan from the steps that have been prepared.
#pragma once

#include <optional>

#include "common/result.h"
#include "proto/partition.pb.h"

namespace quorumfs {

// Returns the step to prepare next, or nullopt once the transaction can commit.
// Errors: the result of the mutation.
Result<std::optional<proto::TransactionStep>> plan_next_step(const proto::Transaction& transaction);

// Fills in how the entries change. Call it once every step is prepared.
void plan_entry_changes(proto::Transaction& transaction);

// Builds the response from committed steps.
proto::MutationResponse build_response(const proto::Transaction& transaction);

// The transaction takes effect when this step is committed, so it is committed first, while the
// entries are locked. A transaction has at most one.
inline bool changes_link_count(const proto::TransactionStep& step) {
  return step.kind() == proto::TransactionStep::ADD_LINK ||
         step.kind() == proto::TransactionStep::DROP_LINK;
}

}  // namespace quorumfs
