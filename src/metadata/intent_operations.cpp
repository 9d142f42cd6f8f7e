#include "metadata/intent_operations.h"

#include <algorithm>

#include "metadata/command_codec.h"
#include "metadata/inode_operations.h"
#include "metadata/methods.h"
#include "metadata/reclamation_operations.h"
#include "metadata/transaction_steps.h"

namespace quorumfs {
namespace {

using Request = proto::MutationRequest;

constexpr uint32_t kRefusalCountAfterConflict = 256;
constexpr size_t kMaxIntentCount = 16384;

// Returns 0 for a mutation that neither depends on a file's size nor returns it.
InodeId get_conflicting_inode(const Request& request) {
  if (request.has_commit_write()) return request.commit_write().inode_id();
  if (request.has_set_attributes()) return request.set_attributes().inode_id();
  return request.allocate_range().inode_id();
}

// The generation and the segment were checked by add_intent(), and the intent has kept them valid.
// `durable_write` may refer to another copy of the stripe than the intent.
std::string commit_intent(PartitionTables& tables, InodeId inode_id,
                          const proto::CommitWrite* durable_write = nullptr) {
  const proto::WriteIntent intent = tables.intents.extract_intent(inode_id);
  proto::InodeRecord* inode = tables.inodes.find_inode_for_update(inode_id);
  // The deletion of an inode aborts its intent, so only a failed disk makes it absent.
  if (inode == nullptr) return encode_failure({ErrorCode::kFileGone, "the inode is absent"});
  std::string result = encode_result(apply_write(
      tables, inode, durable_write != nullptr ? *durable_write : intent.write(), intent.time_ns()));
  tables.sessions.replace_result(intent.session(), result);
  return result;
}

}  // namespace

Result<void> check_no_intent(PartitionTables& tables, InodeId inode_id) {
  if (tables.intents.find_intent(inode_id) == nullptr) return {};
  if (proto::InodeRecord* inode = tables.inodes.find_inode_for_update(inode_id)) {
    inode->set_intent_refusal_count(kRefusalCountAfterConflict);
  }
  return make_error(ErrorCode::kConflict, "inode_id={} has an unresolved write intent", inode_id);
}

Result<void> check_intent_admission(PartitionTables& tables, const Request& request) {
  const InodeId inode_id = get_conflicting_inode(request);
  Result<void> unlocked = check_no_intent(tables, inode_id);
  if (!request.commit_write().is_intent()) return unlocked;
  proto::InodeRecord* inode = tables.inodes.find_inode_for_update(inode_id);
  if (inode == nullptr) return {};
  if (inode->intent_refusal_count() > 0) {
    inode->set_intent_refusal_count(inode->intent_refusal_count() - 1);
  } else if (tables.intents.get_intents().size() < kMaxIntentCount &&
             tables.key_locks.find_lock(make_inode_lock_key(inode_id)) == nullptr) {
    return {};
  }
  return make_error(ErrorCode::kWouldBlock, "inode_id={} accepts no intent now", inode_id);
}

Result<proto::MutationResponse> add_intent(PartitionTables& tables, const Request& request,
                                           int64_t time_ns) {
  const proto::CommitWrite& write = request.commit_write();
  const proto::InodeRecord* inode = tables.inodes.find_inode_for_update(write.inode_id());
  QFS_RETURN_IF_ERROR(check_writable(inode, write.inode_id(), write.generation()));
  QFS_RETURN_IF_ERROR(check_regular_file(*inode));
  QFS_RETURN_IF_ERROR(check_segments_open(tables, write.extents()));
  const proto::InodeAttributes& attributes = inode->attributes();
  const uint64_t offset = write.is_append() ? attributes.size() : write.offset();
  const uint64_t length = write.extents(0).length();
  if (offset > kMaxFileSize - length) {
    return make_error(ErrorCode::kFileTooLarge, "offset={} and length={} exceed {} bytes", offset,
                      length, kMaxFileSize);
  }

  proto::WriteIntent intent;
  *intent.mutable_session() = request.session();
  *intent.mutable_write() = write;
  intent.set_time_ns(time_ns);
  tables.intents.insert_intent(std::move(intent));

  proto::MutationResponse response;
  response.set_is_tentative(true);
  response.set_offset(offset);
  response.set_size(std::max(attributes.size(), offset + length));
  response.set_version(attributes.version() + 1);
  return response;
}

void confirm_intents(PartitionTables& tables, const Request& request) {
  for (const proto::IntentConfirmation& confirmation : request.confirmations()) {
    const IntentId intent_id{confirmation.inode_id(), request.session().client_id(),
                             confirmation.sequence()};
    if (tables.intents.find_intent(intent_id) != nullptr) commit_intent(tables, intent_id.inode_id);
  }
}

void settle_intent(PartitionTables& tables, const proto::SettleIntent& command) {
  const IntentId intent_id = get_intent_id(command.intent());
  if (tables.intents.find_intent(intent_id) == nullptr) return;
  if (command.is_committed()) {
    commit_intent(tables, intent_id.inode_id);
  } else {
    abort_intent(tables, intent_id.inode_id);
  }
}

void abort_intent(PartitionTables& tables, InodeId inode_id) {
  if (tables.intents.find_intent(inode_id) == nullptr) return;
  tables.sessions.replace_result(tables.intents.extract_intent(inode_id).session(),
                                 encode_failure({ErrorCode::kAborted, "the intent was aborted"}));
}

std::string resolve_own_intent(PartitionTables& tables, const Request& request,
                               const std::string& result) {
  const proto::SessionHeader& session = request.session();
  const proto::CommitWrite& write = request.commit_write();
  if (request.has_abort_mutation()) {
    // An abort names no inode. It is rare, so a scan is acceptable.
    for (const auto& [inode_id, intent] : tables.intents.get_intents()) {
      if (get_intent_id(intent) == IntentId{inode_id, session.client_id(), session.sequence()}) {
        abort_intent(tables, inode_id);
        break;
      }
    }
  } else if (request.has_commit_write() && !write.is_intent() &&
             tables.intents.find_intent(
                 IntentId{write.inode_id(), session.client_id(), session.sequence()}) != nullptr) {
    if (check_segments_open(tables, write.extents())) {
      return commit_intent(tables, write.inode_id(), &write);
    }
    abort_intent(tables, write.inode_id());
  }
  // abort_intent() replaces `result` in place.
  return result;
}

}  // namespace quorumfs
