// The state machine's part of the overlapped commit (journal/overlapped-commit.md). An intent
// reserves a write's offset and version, and changes the file only when it commits.
#pragma once

#include <string>

#include "metadata/partition_tables.h"

namespace quorumfs {

// Errors: kConflict, after which the inode refuses intents for a while so that a retry succeeds.
Result<void> check_no_intent(PartitionTables& tables, InodeId inode_id);
// Checks that a mutation of one inode may start.
// Errors: kConflict; kWouldBlock for an intent. Neither is the result of the sequence.
Result<void> check_intent_admission(PartitionTables& tables, const proto::MutationRequest& request);

// Returns the tentative result. Errors: those of commit_write().
Result<proto::MutationResponse> add_intent(PartitionTables& tables,
                                           const proto::MutationRequest& request, int64_t time_ns);

// These resolve intents and replace their tentative results. They ignore an absent intent.
void confirm_intents(PartitionTables& tables, const proto::MutationRequest& request);
void settle_intent(PartitionTables& tables, const proto::SettleIntent& command);
void abort_intent(PartitionTables& tables, InodeId inode_id);

// Lets a commit or an abort resolve the intent of its own sequence, whose stored result is
// `result`. Returns the result of the sequence.
std::string resolve_own_intent(PartitionTables& tables, const proto::MutationRequest& request,
                               const std::string& result);

}  // namespace quorumfs
