#pragma once

#include <memory>
#include <string>

#include "io/runtime/sync.h"
#include "metadata/segments/segment_table.h"
#include "metadata/sessions/file_lock_waiters.h"
#include "metadata/state/command_codec.h"
#include "metadata/state/partition_tables.h"
#include "metadata/transactions/transaction_coordinator.h"
#include "metadata/transactions/transaction_participant.h"
#include "replication/state_machine.h"

namespace quorumfs {

// The replicated state of one metadata partition. Its commands and results are those of
// command_codec.h, and the requests in them have been validated.
class Partition : public StateMachine {
 public:
  // The process exits when the store or a command has a format version above `max_version`.
  Partition(PartitionId partition_id, GroupStore& store,
            FeatureVersion max_version = kMaxFeatureVersion);

  std::string apply_command(std::string_view command, const ApplyContext& context) override;
  void flush_to_store() override;
  void handle_snapshot_installed() override;

  // These references are valid until the caller suspends.
  const PartitionTables& get_tables() const { return state_->tables; }
  const TransactionCoordinator& get_coordinator() const { return state_->coordinator; }
  // Returns the transaction of which `command` prepares further steps, or null.
  const proto::Transaction* find_continued_transaction(
      const proto::PartitionCommand& command) const;

  FeatureVersion get_format_version() const { return get_tables().header.format_version(); }
  SegmentTable& get_segment_table() { return segment_table_; }
  // Segments of lower epochs accept no commits in this partition.
  Epoch get_commit_watermark() const { return get_tables().header.statistics().commit_watermark(); }
  // The commits that this replica has applied since it started.
  uint64_t get_applied_commit_count() const { return applied_commit_count_; }
  // The extents below kSmallExtentLength that the successful ones have added.
  uint64_t get_applied_small_extent_count() const { return applied_small_extent_count_; }

  // A snapshot, which no leader installs, removes the handler.
  void set_file_change_handler(FileChangeHandler handler) {
    state_->tables.file_change_handler = std::move(handler);
  }

  // Notified when the coordinator has new records.
  WaitQueue& get_new_transaction_queue() { return transaction_started_; }
  // Notified when a pending mutation may have its result, or a key may have been unlocked.
  WaitQueue& get_transaction_progress_queue() { return transaction_progressed_; }
  // Notified when a flock or fcntl lock may have been released.
  FileLockWaiters& get_file_lock_queue() { return file_locks_changed_; }
  // Notified while dead extents await removal.
  WaitQueue& get_garbage_queue() { return has_garbage_; }
  // Notified when an inode's read leases have become contended, or are about to be removed.
  WaitQueue& get_read_lease_queue() { return read_leases_changed_; }

 private:
  struct State {
    State(PartitionId partition_id, GroupStore& store, FeatureVersion max_version)
        : tables(partition_id, store, max_version) {}

    PartitionTables tables;
    TransactionCoordinator coordinator{tables};
    TransactionParticipant participant{tables};
  };

  std::string apply_partition_command(const proto::PartitionCommand& command);
  std::string apply_transaction_command(const proto::PartitionCommand& command);
  std::string apply_mutation(const proto::PartitionCommand& command);
  std::string begin_transaction(const proto::PartitionCommand& command);

  std::unique_ptr<State> state_;
  SegmentTable segment_table_;
  bool has_unflushed_changes_ = false;
  uint64_t applied_commit_count_ = 0;
  uint64_t applied_small_extent_count_ = 0;
  WaitQueue transaction_started_;
  WaitQueue transaction_progressed_;
  FileLockWaiters file_locks_changed_;
  WaitQueue has_garbage_;
  WaitQueue read_leases_changed_;
};

}  // namespace quorumfs
