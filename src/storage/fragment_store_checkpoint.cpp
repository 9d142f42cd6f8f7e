// Checkpoints move pending bytes to the fragment files and the index, and then release the journal.
// They work on snapshots, so writes and reads continue meanwhile.
#include "common/log.h"
#include "storage/fragment_store.h"
#include "storage/stored_blocks.h"

namespace quorumfs {
namespace {

// The files of one call are open together, and share a commit of the file system's journal.
constexpr size_t kFragmentsPerWorkerCall = 128;
// Applies after a failed checkpoint, and to measurements of a full disk.
constexpr Duration kRetryInterval = 1s;

}  // namespace

void FragmentStore::request_checkpoint() {
  is_checkpoint_requested_ = true;
  checkpoint_wakeup_.notify_all();
}

Task<void> FragmentStore::watch_journal() {
  while (true) {
    co_await journal_->wait_until_checkpoint_needed();
    checkpoint_wakeup_.notify_all();
    co_await checkpoint_finished_.wait();
  }
}

Task<void> FragmentStore::run_checkpoints() {
  while (!get_failure()) {
    Duration interval = options_.checkpoint_interval;
    if (space_.get_available_bytes(SpaceClass::kClient) == 0) {
      interval = std::min(interval, kRetryInterval);
    }
    co_await checkpoint_wakeup_.wait_until(
        [this] { return is_checkpoint_requested_ || journal_->is_checkpoint_needed(); },
        runtime_.get_time() + runtime_.add_jitter(interval));
    const Result<void> result = co_await write_checkpoint();
    if (result) {
      if (checkpoint_error_) QFS_LOG_INFO("disk {}: checkpoints succeed again", disk_index_);
      checkpoint_error_.reset();
    } else if (is_retryable_write_error(result.error())) {
      co_await refuse_writes_until_retry(result.error());
    } else {
      record_failure(result.error());
    }
    co_await measure_free_space();
    checkpoint_finished_.notify_all();
  }
  record_failure(*get_failure());
}

Task<void> FragmentStore::refuse_writes_until_retry(Error error) {
  if (!checkpoint_error_) {
    QFS_LOG_WARNING("disk {}: refusing writes until a checkpoint succeeds: {}", disk_index_,
                    format_error(error));
  }
  checkpoint_error_ = std::move(error);
  co_await runtime_.sleep_for(kRetryInterval);
}

Task<Result<void>> FragmentStore::write_checkpoint() {
  std::optional<Semaphore::Permit> permit = co_await file_mutex_.acquire();
  QFS_CO_RETURN_IF_ERROR(check_health());
  is_checkpoint_requested_ = false;
  const uint64_t sequence = journal_->get_last_sequence();
  checkpoint_sequence_ = sequence;
  if (dirty_fragments_.empty()) co_return co_await journal_->release_records(sequence);

  const TimePoint start_time = runtime_.get_time();
  checkpoint_start_bytes_ = space_.get_added_bytes();
  const std::vector<FragmentPointer> fragments = std::exchange(dirty_fragments_, {});
  std::vector<FragmentSnapshot> snapshots;
  for (const FragmentPointer& fragment : fragments) {
    fragment->is_dirty = false;
    snapshots.push_back(fragment->start_checkpoint());
  }
  FragmentIndex::Batch batch;
  disk_state_.set_used_bytes(space_.get_used_bytes());
  disk_state_.set_fragment_count(space_.get_fragment_count());
  copy_read_errors_to_disk_state();
  batch.put_disk_state(disk_state_);

  const Result<bool> is_stored = co_await store_snapshots(fragments, snapshots, batch);
  if (!is_stored.value_or(false)) {
    for (const FragmentPointer& fragment : fragments) mark_dirty(fragment);
    request_checkpoint();
    co_return is_stored.map([](bool) {});
  }
  // The index may show the rows of a failed commit, so no other checkpoint can follow it. RocksDB
  // accepts writes again once the file system has space for a memtable.
  while (!get_failure()) {
    const Result<void> result = co_await disk_.run([&] { return index_.commit_batch(batch); });
    if (!has_error(result, ErrorCode::kNoSpace)) {
      if (!result) record_failure(result.error());
      break;
    }
    // Removals of files can free that space.
    permit.reset();
    co_await refuse_writes_until_retry(result.error());
    co_await measure_free_space();
    checkpoint_finished_.notify_all();
    permit = co_await file_mutex_.acquire();
  }
  QFS_CO_RETURN_IF_ERROR(check_health());
  QFS_CO_RETURN_IF_ERROR(co_await journal_->release_records(sequence));

  for (size_t i = 0; i < fragments.size(); ++i) {
    fragments[i]->finish_checkpoint(snapshots[i]);
    if (snapshots[i].ranges.empty() && !fragments[i]->is_dirty) {
      directory_.remove_entry(snapshots[i].key, disk_index_);
    }
  }
  checkpointed_bytes_ = checkpoint_start_bytes_;
  checkpoint_histogram_.Observe(to_seconds(runtime_.get_time() - start_time));
  co_return Result<void>();
}

// Returns false if it dropped damaged blocks, which makes the snapshots obsolete.
Task<Result<bool>> FragmentStore::store_snapshots(std::span<const FragmentPointer> fragments,
                                                  std::span<const FragmentSnapshot> snapshots,
                                                  FragmentIndex::Batch& batch) {
  const uint64_t lost_file_count = lost_file_count_;
  // An error would recur in the writes, which can tell whether it is a failure of the disk.
  std::ignore = co_await verify_file_lengths({fragments.begin(), fragments.end()});
  if (lost_file_count_ != lost_file_count) co_return false;
  std::vector<RangeSet> damaged_blocks(snapshots.size());
  for (size_t first = 0; first < snapshots.size(); first += kFragmentsPerWorkerCall) {
    QFS_CO_RETURN_IF_ERROR(co_await disk_.run([&]() -> Result<void> {
      FragmentFileWriter writer(disk_);
      for (size_t i = first; i < std::min(first + kFragmentsPerWorkerCall, snapshots.size()); ++i) {
        QFS_ASSIGN_OR_RETURN(damaged_blocks[i],
                             store_fragment_snapshot(writer, index_, snapshots[i], batch));
      }
      return writer.sync_files();
    }));
  }
  bool is_stored = true;
  for (size_t i = 0; i < snapshots.size(); ++i) {
    if (damaged_blocks[i].empty()) continue;
    drop_damaged_blocks(fragments[i], damaged_blocks[i]);
    is_stored = false;
  }
  co_return is_stored;
}

void FragmentStore::record_disk_usage(const DiskUsage& usage, uint64_t written_bytes) {
  space_.set_file_system_free_bytes(usage.available_bytes, written_bytes);
  space_.set_file_system_inodes(
      usage, std::ranges::count_if(dirty_fragments_, [](const FragmentPointer& fragment) {
        return !fragment->get_ranges().empty() && fragment->get_file_blocks().empty();
      }));
}

Task<void> FragmentStore::measure_free_space() {
  const uint64_t written_bytes = checkpointed_bytes_;
  const Result<DiskUsage> usage = co_await disk_.run([this] { return disk_.get_usage(); });
  if (usage) {
    record_disk_usage(*usage, written_bytes);
  } else {
    record_failure(usage.error());
  }
}

}  // namespace quorumfs
