// The part of RaftReplica that writes to the disk and installs snapshots.
#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "replication/raft_replica.h"
#include "replication/snapshot_copy.h"

namespace quorumfs {
namespace {

// Changes accumulate in the log while this many writes wait for a slow disk.
constexpr size_t kMaxOutstandingWrites = 16;
// Applied entries that a descriptor keeps, so that after a restart of the whole group a replica
// that is slightly behind needs no snapshot.
constexpr uint64_t kSavedLogBytes = 256 << 10;
constexpr Duration kSnapshotRetryDelay = 200ms;

}  // namespace

void RaftReplica::write_journal() {
  while (is_descriptor_durable_ && journal_sequences_.size() < kMaxOutstandingWrites) {
    const std::optional<proto::RaftWrite> write = consensus_.take_write();
    if (!write) return;
    journal_sequences_.push_back(
        environment_.storage.append_write(descriptor_.instance_id(), ++write_number_, *write));
    journal_written_.notify_one();
  }
}

Task<void> RaftReplica::complete_journal_writes() {
  while (true) {
    while (journal_sequences_.empty()) co_await journal_written_.wait();
    if (!co_await environment_.storage.wait_until_durable(journal_sequences_.front())) co_return;
    journal_sequences_.pop_front();
    update_consensus().complete_write();
  }
}

Task<Result<void>> RaftReplica::save_state() {
  const auto lock = co_await environment_.storage.lock_descriptors();
  const bool is_unchanged = is_descriptor_durable_ && descriptor_.write_number() == write_number_ &&
                            descriptor_.applied().last_index() == applied_index_ &&
                            store_.get_buffered_bytes() == 0;
  if (is_stopped() || is_unchanged) co_return environment_.storage.check_result({});
  co_return co_await write_descriptor();
}

Task<Result<void>> RaftReplica::write_descriptor_in_strand() {
  set_work_source(WorkSource::kStoreFlush);
  state_machine_->flush_to_store();
  const raft::Log& log = consensus_.get_log();
  descriptor_.set_write_number(write_number_);
  proto::SnapshotMetadata& applied = *descriptor_.mutable_applied();
  applied.set_last_index(applied_index_);
  applied.set_last_term(log.get_term(applied_index_));
  applied.set_source_term(get_term());
  *applied.mutable_term_starts() = log.get_term_starts(applied_index_);
  *applied.mutable_membership() = log.get_memberships_from(applied_index_).front();
  *descriptor_.mutable_raft_state() = consensus_.get_state().to_proto(
      std::min(applied_index_, log.find_suffix_start(kSavedLogBytes)));
  UpdateSource list_updates = [list_changes = store_.begin_flush(),
                               key = get_descriptor_key(get_group_id()),
                               value = descriptor_.SerializeAsString()] {
    std::vector<KeyValueUpdate> updates = list_changes();
    updates.push_back({.key = key, .value = value});
    return updates;
  };
  descriptor_.clear_raft_state();
  QFS_CO_RETURN_IF_ERROR(co_await environment_.storage.write_updates(std::move(list_updates)));
  environment_.storage.free_on_worker(store_.end_flush());
  co_return Result<void>();
}

Task<void> RaftReplica::flush_write_buffer() {
  std::ignore = co_await save_state();
  is_flushing_write_buffer_ = false;
  // Applying may have paused.
  runtime_.schedule(apply_callback_);
}

Task<void> RaftReplica::create_initial_state(std::string initial_command) {
  resume();
  if (!initial_command.empty()) {
    state_machine_->apply_command(initial_command, {applied_index_, false});
  }
  if (!co_await save_state() || !co_await environment_.storage.flush_store()) co_return;
  is_descriptor_durable_ = true;
  descriptor_persisted_.notify_all();
  update_consensus();
}

Task<Result<void>> RaftReplica::wait_until_initialized() {
  co_await descriptor_persisted_.wait_until(
      [this] { return is_descriptor_durable_ || is_stopped(); });
  QFS_CO_RETURN_IF_ERROR(environment_.storage.check_result({}));
  if (!is_descriptor_durable_) co_return make_unavailable_error();
  co_return Result<void>();
}

Task<void> RaftReplica::replace_state_from_leader() {
  if (const Result<void> result = co_await fetch_and_install_snapshot(); !result) {
    QFS_LOG_WARNING("group_id={}: cannot install a snapshot: {}", get_group_id(),
                    format_error(result.error()));
  }
  co_await runtime_.sleep_for(kSnapshotRetryDelay);
  is_fetching_snapshot_ = false;
}

// The records are staged under a new data id, so that one descriptor write switches to them.
Task<Result<void>> RaftReplica::fetch_and_install_snapshot() {
  ReplicaStorage& storage = environment_.storage;
  const CopyPosition position = storage.take_copy_position(descriptor_.instance_id());
  const uint64_t data_id = position.data_id;
  // A stop of the node cancels the copy, whose records must then remain for the next start.
  Duration erasure_delay = raft::kMaxCatchUpInterruption;
  absl::Cleanup erase_staged_records = [&] { storage.erase_data(data_id, erasure_delay); };
  const CopySource source =
      std::exchange(has_started_copy_, true) ? CopySource::kLeader : CopySource::kReplacedMember;
  Result<proto::SnapshotMetadata> result =
      co_await copy_snapshot(environment_, *this, position, source);
  erasure_delay = 0s;
  // The source of the interrupted copy has dropped its snapshot, or no longer leads.
  if (position.snapshot_id != 0 && has_error(result, ErrorCode::kNotFound))
    co_return Result<void>();
  QFS_CO_ASSIGN_OR_RETURN(const proto::SnapshotMetadata snapshot, std::move(result));

  auto lock = co_await storage.lock_descriptors();
  if (!update_consensus().install_snapshot(snapshot)) co_return Result<void>();
  std::move(erase_staged_records).Cancel();
  is_descriptor_durable_ = false;
  const std::set<uint64_t> old_data_ids = list_data_ids(descriptor_);
  descriptor_.clear_superseded();
  descriptor_.set_data_id(data_id);
  store_.reset(data_id);
  applied_index_ = snapshot.last_index();
  abandon_proposals("a snapshot replaced the log");
  state_machine_->handle_snapshot_installed();
  read_progressed_.notify_all();
  QFS_CO_RETURN_IF_ERROR(co_await write_descriptor());
  for (const uint64_t old_data_id : old_data_ids) storage.erase_data(old_data_id);
  lock.reset();
  QFS_CO_RETURN_IF_ERROR(co_await storage.flush_store());
  is_descriptor_durable_ = true;
  descriptor_persisted_.notify_all();
  update_consensus();
  QFS_LOG_INFO("group_id={}: installed a snapshot with last_index={}", get_group_id(),
               snapshot.last_index());
  runtime_.get_metrics()
      .get_counter("raft_installed_snapshots_total", "Snapshots that replaced a replica's state")
      .Increment();
  co_return Result<void>();
}

}  // namespace quorumfs
