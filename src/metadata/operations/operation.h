// The common description of the operations of a MutationRequest. Each operation has one source
// file in this directory, and proto/metadata.proto has its contract.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "metadata/state/inode_update.h"

namespace quorumfs {

// A mutation as its leader has logged it.
struct Mutation {
  const proto::MutationRequest& request;
  const proto::Principal& principal;
  int64_t time_ns = 0;
  LogRevision log_revision = LogRevision::kCurrent;
  // See PartitionCommand.
  bool keeps_read_leases = false;
  // See PartitionCommand. A transaction keeps them.
  bool keeps_expired_writers = true;
};

struct EntryName {
  InodeId directory_id = 0;
  std::string_view name;
};

// What a request can change, as far as the request alone shows. The names point into the request.
struct MutationTargets {
  // The inode whose contents or attributes change. A generation of 0 accepts any.
  std::optional<FileHandle> changed_file;
  // The existing inode that gains a name.
  std::optional<InodeId> linked_inode_id;
  // The entry that is created, opened or replaced.
  std::optional<EntryName> created_entry;
  // The entries whose present inode loses that name, or changes its volume.
  absl::InlinedVector<EntryName, 2> unlinked_entries;
  // A regular file that `created_entry` names already loses its contents.
  bool truncates_existing_file = false;
  // The request is refused while the metadata disks are nearly full.
  bool adds_records = false;
  // The request gives kNotSupported until this is active.
  const Feature* required_feature = nullptr;
  // The request creates, changes or deletes a volume, and needs the node key.
  bool administers_volume = false;

  void set_administers_volume() {
    administers_volume = true;
    required_feature = &kVolumesFeature;
  }
  // The catalog also names a volume's root.
  bool changes_existing_names() const {
    return linked_inode_id || !unlinked_entries.empty() || administers_volume;
  }
};

// The step to prepare next, or nullopt once the transaction can commit.
using NextStep = Result<std::optional<proto::TransactionStep>>;

// The stages of an operation, in order. It leaves those null that it does not need. Any error is
// the result of the mutation.
struct Operation {
  MutationTargets (*list_targets)(const proto::MutationRequest&) = nullptr;
  // Checks the fields that are not targets, before the request enters the log.
  Result<void> (*validate_request)(const proto::MutationRequest&) = nullptr;

  // An operation with `plan_next_step` is a transaction, unless `needs_transaction` returns false
  // for its `changed_file`. A plan depends only on the steps so far, so any partition continues it.
  bool (*needs_transaction)(const proto::MutationRequest&, const proto::InodeRecord&) = nullptr;
  NextStep (*plan_next_step)(const proto::Transaction&) = nullptr;
  // Sets `changes_entry` and `new_entry` in the ENTRY steps, once every step is prepared.
  void (*plan_entry_changes)(proto::Transaction&) = nullptr;

  // These run in the inode's partition. In a transaction, the first runs when the inode's step is
  // prepared. The second runs when it is committed, and must then succeed and return `attributes`.
  Result<void> (*authorize_change)(const Mutation&, const InodeUpdate&) = nullptr;
  Result<proto::MutationResponse> (*apply_change)(const Mutation&, InodeUpdate&) = nullptr;

  // Replaces all stages after `validate_request`, for an operation on many inodes of one partition.
  proto::MutationResponse (*apply_batch)(const Mutation&, PartitionTables&) = nullptr;
};

extern const Operation kCommitWriteOperation;
extern const Operation kCreateInodeOperation;
extern const Operation kRemoveEntryOperation;
extern const Operation kRemoveEntriesOperation;
extern const Operation kRenameEntryOperation;
extern const Operation kLinkInodeOperation;
extern const Operation kSetAttributesOperation;
extern const Operation kAllocateRangeOperation;
extern const Operation kSetExtendedAttributeOperation;
extern const Operation kSetFileLockOperation;
extern const Operation kConvertEntryOperation;
extern const Operation kSetQuotaOperation;
extern const Operation kUpdateWritersOperation;

// An AbortMutation and an unknown operation have no stages.
const Operation& get_operation(const proto::MutationRequest& request);

MutationTargets list_targets(const proto::MutationRequest& request);

// Needs no state, so it gives the same answer for every attempt.
// Errors: kInvalidArgument, kNameTooLong, kFileTooLarge, kTooLarge.
Result<void> validate_mutation(const proto::MutationRequest& request, PartitionId partition_id,
                               uint32_t partition_count);

bool needs_transaction(PartitionTables& tables, const proto::MutationRequest& request,
                       const MutationTargets& targets);

// Every change of an existing inode by a client passes this check, with or without a transaction.
// The caller has checked that the inode is alive, because kFileGone precedes other refusals.
Result<void> authorize_change(const Operation& operation, const Mutation& mutation,
                              const InodeUpdate& inode);

// Runs a mutation that needs no transaction. If it fails, it has changed nothing.
// Errors: kConflict (try again), or the result of the mutation.
Result<proto::MutationResponse> apply_to_inode(PartitionTables& tables, const Mutation& mutation,
                                               const MutationTargets& targets);

proto::MutationResponse make_attributes_response(const InodeUpdate& inode);

}  // namespace quorumfs
