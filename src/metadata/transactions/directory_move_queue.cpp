#include "metadata/transactions/directory_move_queue.h"

#include "metadata/state/partition.h"
#include "metadata/transactions/transaction_steps.h"

namespace quorumfs {
namespace {

// A move that takes longer probably waits for a lease or for a failed partition.
constexpr Duration kMaxTurnDuration = 100ms;

bool is_directory_move(const proto::RenameEntry& rename, const proto::DirectoryEntry& source) {
  return rename.source_directory_id() != rename.target_directory_id() &&
         S_ISDIR(source.file_type());
}

bool starts_directory_move(const PartitionTables& tables, const proto::MutationRequest& request) {
  const proto::RenameEntry& rename = request.rename_entry();
  proto::DirectoryEntry source;
  return request.has_rename_entry() &&
         tables.store.get_record(
             keys::make_entry_key(rename.source_directory_id(), rename.source_name()), source) &&
         is_directory_move(rename, source);
}

// A move takes the lock after its two entries.
bool takes_move_lock(const Partition& partition, const proto::PartitionCommand& command) {
  const PartitionTables& tables = partition.get_tables();
  if (tables.partition_id != get_inode_partition(kRootInodeId)) return false;
  const auto has_local_target = [&](const proto::MutationRequest& request) {
    return get_inode_partition(request.rename_entry().target_directory_id()) == tables.partition_id;
  };
  if (command.has_mutation()) {
    return has_local_target(command.mutation()) &&
           starts_directory_move(tables, command.mutation());
  }
  const proto::Transaction* transaction = partition.find_continued_transaction(command);
  if (transaction == nullptr || transaction->steps().empty() ||
      !is_directory_move(transaction->request().rename_entry(),
                         transaction->steps(0).old_entry())) {
    return false;
  }
  const int step_count = transaction->steps_size() + command.advance_transaction().steps_size();
  return step_count == (has_local_target(transaction->request()) ? 1 : 2);
}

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
