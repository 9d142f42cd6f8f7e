#include "metadata/state/log_revision.h"

namespace quorumfs {
namespace {

LogRevision infer_request_revision(const proto::MutationRequest& request) {
  if (request.is_release_05()) return LogRevision::kRelease05;
  return request.is_release_04() ? LogRevision::kRelease04 : LogRevision::kRelease03;
}

}  // namespace

LogRevision infer_legacy_revision(const proto::PartitionCommand& command,
                                  const proto::PartitionHeader& header) {
  if (command.has_mutation()) return infer_request_revision(command.mutation());
  if (command.has_fence_epoch()) {
    return command.is_release_04() ? LogRevision::kRelease04 : LogRevision::kRelease03;
  }
  // Only a command of 0.5.0 can have added this field.
  return header.has_namespace_repair() ? LogRevision::kRelease05 : LogRevision::kRelease03;
}

LogRevision get_log_revision(const proto::Transaction& transaction) {
  return transaction.log_revision() != 0 ? LogRevision{transaction.log_revision()}
                                         : infer_request_revision(transaction.request());
}

// The replay of a legacy entry must store the same record as its release did.
void set_log_revision(proto::Transaction& transaction, LogRevision revision) {
  if (revision == LogRevision::kCurrent) {
    transaction.set_log_revision(static_cast<uint32_t>(revision));
  }
}

}  // namespace quorumfs
