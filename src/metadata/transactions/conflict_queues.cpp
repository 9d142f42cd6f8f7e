#include "metadata/transactions/conflict_queues.h"

#include "metadata/operations/operation.h"
#include "metadata/operations/rename_entry.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

// A mutation is not started in this last part of its timeout, in which its caller would abort it.
constexpr int kAdmissionMarginDivisor = 4;
// A move that takes longer probably waits for a lease or for a failed partition.
constexpr Duration kMaxMoveTurnDuration = 100ms;
// Otherwise many coordinators would together start more moves than the one lock can serve.
constexpr int kMaxMoveTurnCount = 4;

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
                                                                  Deadline deadline,
                                                                  int max_turn_count) {
  deadline -= (deadline - runtime.get_time()) / kAdmissionMarginDivisor;
  const auto permit = co_await admission_mutex_.acquire(1, deadline);
  if (!permit) {
    co_return make_error(ErrorCode::kOverloaded, "too many mutations wait for the same lock");
  }
  const int64_t turn_count = std::min<int64_t>(mutation_reference_.use_count() - 1, max_turn_count);
  if (last_mutation_ended_)
    co_await last_mutation_ended_->wait(runtime.get_time() + turn_count * max_turn_duration);
  last_mutation_ended_ = std::make_shared<Event>();
  co_return std::shared_ptr<void>(this, [ended = last_mutation_ended_,
                                         reference = mutation_reference_](void*) { ended->set(); });
}

std::shared_ptr<ConflictQueue> ConflictQueueTable::find_queue(const proto::MutationRequest& request,
                                                              bool has_conflicted) {
  const std::string key = get_contended_key(request);
  const auto found = queues_.find(key);
  std::shared_ptr<ConflictQueue> queue = found != queues_.end() ? found->second.lock() : nullptr;
  if (queue || !has_conflicted || key.empty()) return queue;
  std::erase_if(queues_, [](const auto& entry) { return entry.second.expired(); });
  queues_[key] = queue = std::make_shared<ConflictQueue>();
  return queue;
}

Task<Result<std::shared_ptr<void>>> DirectoryMoveQueue::admit_move(
    Runtime& runtime, Partition& partition, const proto::MutationRequest& request,
    Deadline deadline) {
  if (!starts_directory_move(partition.get_tables(), request)) co_return nullptr;
  co_return co_await admission_queue_.admit_mutation(runtime, kMaxMoveTurnDuration, deadline,
                                                     kMaxMoveTurnCount);
}

Task<DirectoryMoveQueue::Turn> DirectoryMoveQueue::wait_for_move_lock(
    Partition& partition, const proto::PartitionCommand& command, Deadline deadline) {
  if (!takes_move_lock(partition, command)) co_return std::nullopt;
  Turn turn = co_await lock_mutex_.acquire(1, deadline);
  const auto is_unlocked = [&] {
    return partition.get_tables().key_locks.find_lock(make_directory_move_lock_key()) == nullptr;
  };
  if (turn) co_await partition.get_transaction_progress_queue().wait_until(is_unlocked, deadline);
  co_return turn;
}

}  // namespace quorumfs
