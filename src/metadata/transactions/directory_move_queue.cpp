#include "metadata/transactions/directory_move_queue.h"

#include "metadata/operations/rename_entry.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

// A move that takes longer probably waits for a lease or for a failed partition.
constexpr Duration kMaxTurnDuration = 100ms;

}  // namespace

Task<Result<std::shared_ptr<void>>> DirectoryMoveQueue::admit_move(
    Runtime& runtime, Partition& partition, const proto::MutationRequest& request,
    Deadline deadline) {
  if (!starts_directory_move(partition.get_tables(), request)) co_return nullptr;
  co_return co_await admission_queue_.admit_mutation(runtime, kMaxTurnDuration, deadline);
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
