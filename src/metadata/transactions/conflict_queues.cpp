#include "metadata/transactions/conflict_queues.h"

#include "metadata/operations/operation.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

// A mutation is not started in this last part of its timeout, in which its caller would abort it.
constexpr int kAdmissionMarginDivisor = 4;

// Returns an empty key for a mutation that is never queued.
std::string get_contended_key(const proto::MutationRequest& request) {
  const MutationTargets targets = list_targets(request);
  if (targets.linked_inode_id) return make_inode_lock_key(*targets.linked_inode_id);
  if (!targets.created_entry) return {};
  return keys::make_entry_key(targets.created_entry->directory_id, targets.created_entry->name);
}

}  // namespace

Task<Result<std::shared_ptr<void>>> ConflictQueue::admit_mutation(Runtime& runtime,
                                                                  Duration max_turn_duration,
                                                                  Deadline deadline) {
  deadline -= (deadline - runtime.get_time()) / kAdmissionMarginDivisor;
  const auto permit = co_await admission_mutex_.acquire(1, deadline);
  if (!permit) {
    co_return make_error(ErrorCode::kOverloaded, "too many mutations wait for the same lock");
  }
  if (last_mutation_ended_)
    co_await last_mutation_ended_->wait(runtime.get_time() + max_turn_duration);
  last_mutation_ended_ = std::make_shared<Event>();
  co_return std::shared_ptr<void>(this, [ended = last_mutation_ended_](void*) { ended->set(); });
}

std::shared_ptr<ConflictQueue> ConflictQueueTable::find_queue(PartitionId partition_id,
                                                              const proto::MutationRequest& request,
                                                              bool has_conflicted) {
  const std::pair key(partition_id, get_contended_key(request));
  const auto found = queues_.find(key);
  std::shared_ptr<ConflictQueue> queue = found != queues_.end() ? found->second.lock() : nullptr;
  if (queue || !has_conflicted || key.second.empty()) return queue;
  std::erase_if(queues_, [](const auto& entry) { return entry.second.expired(); });
  queues_[key] = queue = std::make_shared<ConflictQueue>();
  return queue;
}

}  // namespace quorumfs
