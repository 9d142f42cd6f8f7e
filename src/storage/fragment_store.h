#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "io/disk/journal.h"
#include "io/store/store_scrub.h"
#include "storage/disk_space.h"
#include "storage/fragment_cache.h"
#include "storage/fragment_directory.h"
#include "storage/fragment_file.h"
#include "storage/fragment_index.h"
#include "storage/fragment_record.h"

namespace quorumfs {

Failure make_missing_range_error(FragmentKey key, Range range);

// The fragments on one disk (docs/design/storage.md). After a failed write or sync, every
// operation returns that error. Not thread-safe. It must outlive the tasks that it returns.
class FragmentStore {
 public:
  using DamageHandler = std::function<void(SegmentId segment_id, bool needs_rewrite)>;

  // Formats an empty disk or recovers a used one. The store keeps its entries of `directory` up to
  // date. `damage_handler` is as for StorageService::set_damage_handler(). Blocks. Errors:
  // kUnsupportedVersion; kInvalidArgument if the disk belongs to another node.
  static Result<std::unique_ptr<FragmentStore>> open(Runtime& runtime, Disk& disk,
                                                     size_t disk_index, NodeId node_id,
                                                     const StorageOptions& options,
                                                     FragmentDirectory& directory,
                                                     DamageHandler damage_handler);

  void enable_journal_pacing(Journal::PacingHandler handler) {
    journal_->enable_pacing(WritePacer(options_.core_count), std::move(handler));
  }

  // Returns null if the fragment has to be read from the index.
  FragmentPointer find_loaded_fragment(FragmentKey key);
  // True if an entry of the directory remains only until the next checkpoint.
  bool is_fragment_deleted(FragmentKey key) const;
  bool has_unreadable_blocks(FragmentKey key) const;
  // Returns one fragment per key. Those that the disk does not hold have no ranges.
  Task<Result<std::vector<FragmentPointer>>> load_fragments(std::vector<FragmentKey> keys);

  // Succeeds once the non-empty `piece` is on stable storage. Bytes that are present already are
  // compared and kept. Suspends before it adds the bytes only if some are present.
  // Errors: kConflict (another value is present), kCorruption (`piece` fails its checksum),
  // kNoSpace and kOverloaded, with nothing stored; those of wait_until_durable().
  Task<Result<void>> write_bytes(FragmentPointer fragment, DataPiece piece, SpaceClass space_class,
                                 Deadline deadline);
  // Errors: kDeadlineExceeded (the write is not cancelled); kAborted if `range` was dropped.
  Task<Result<void>> wait_until_durable(Fragment& fragment, Range range, Deadline deadline);
  // Returns the error with which write_bytes() would refuse `length` new bytes now.
  Result<void> check_admission(uint64_t length, SpaceClass space_class) const;
  // Takes as long as a small write and fails like one, but stores nothing.
  Task<Result<void>> probe_write_path(SpaceClass space_class, Deadline deadline);
  RangeSet get_durable_ranges(const Fragment& fragment) const;
  // Drops the blocks that a deleted or truncated file lacks, and reports them as damaged. Returns
  // the fragments whose file could not be examined.
  Task<std::map<FragmentKey, Error>> verify_file_lengths(std::vector<FragmentPointer> fragments);
  // Like verify_file_lengths(), for only the files that could not be examined before. Waits until
  // the store has looked for the files that were lost while it was closed.
  Task<std::map<FragmentKey, Error>> verify_suspect_files(std::vector<FragmentPointer> fragments);
  // Returns the number of deleted or truncated files that were found since open().
  uint64_t get_lost_file_count() const { return lost_file_count_; }

  // Returns the verified concatenation of `ranges`.
  // Errors: kRangeMissing; kCorruption, after the damaged blocks were dropped; kIoError, which
  // drops nothing.
  Task<Result<Buffer>> read_ranges(FragmentPointer fragment, RangeSet ranges, CacheMode cache_mode);

  // Ends the delay before the second read of the blocks whose first read failed. Returns true while
  // any such block has been neither read nor reported as damaged.
  bool request_rereads();

  // Removes the non-empty `blocks` from the fragment, and calls the damage handler.
  void drop_damaged_blocks(const FragmentPointer& fragment, const RangeSet& blocks);
  // Succeeds once the deletion is durable and the files are removed. Idempotent.
  Task<Result<void>> delete_fragments(std::vector<FragmentKey> keys);
  // Like delete_fragments(), for only the complete `blocks` of one fragment.
  Task<Result<void>> discard_blocks(FragmentKey key, RangeSet blocks);
  // Removes the files that a crash has left for fragments without ranges.
  Task<Result<void>> remove_orphaned_files();
  // Returns the first `limit` fragments of the segments `first` to `last`, in order.
  Task<Result<std::vector<FragmentKey>>> list_fragments(SegmentId first, SegmentId last,
                                                        size_t limit);

  // Errors: those of KeyValueStore::verify_file().
  Task<Result<void>> verify_index(ScrubThrottle throttle);
  // Rewrites the index, and drops the partial blocks that are unreadable. The disk fails if a range
  // set is unreadable.
  Task<void> repair_index();

  Task<Result<proto::ScrubProgress>> load_scrub_progress();
  Task<Result<void>> store_scrub_progress(proto::ScrubProgress progress);

  // Absent until the store has noticed get_failure().
  std::optional<TimePoint> get_failure_time() const { return failure_time_; }
  size_t get_disk_index() const { return disk_index_; }
  const DiskSpace& get_space() const { return space_; }
  const std::optional<Error>& get_failure() const {
    return failure_ ? failure_ : journal_->get_failure();
  }

 private:
  using RecordKind = FragmentRecordHeader::Kind;

  FragmentStore(Runtime& runtime, Disk& disk, size_t disk_index, const StorageOptions& options,
                std::unique_ptr<KeyValueStore> key_value_store, FragmentDirectory& directory,
                DamageHandler damage_handler);

  // fragment_store.cpp
  Result<void> check_health() const;
  void record_failure(const Error& error);
  void mark_dirty(const FragmentPointer& fragment);
  uint64_t append_record(RecordKind kind, FragmentKey key, Range range,
                         std::string_view bytes = {});
  void forget_blocks(const FragmentPointer& fragment, Range blocks);
  void drop_blocks(const FragmentPointer& fragment, Range blocks);
  Task<Result<void>> measure_freed_space();
  Task<Result<void>> remove_unused_files(std::vector<FragmentPointer> fragments);

  // fragment_store_read_errors.cpp
  Task<void> record_read_error(FragmentPointer fragment, RangeSet ranges);
  void copy_read_errors_to_disk_state();
  Task<void> monitor_read_errors(FragmentPointer fragment);
  Task<void> report_unreadable_blocks(FragmentPointer fragment, RangeSet failed_blocks);
  Task<bool> has_read_error(FragmentPointer fragment, RangeSet ranges);

  // fragment_store_write.cpp
  Task<Result<void>> compare_present_bytes(FragmentPointer fragment, DataPiece piece);
  void add_pending_bytes(const FragmentPointer& fragment, const DataPiece& piece);
  void store_new_bytes(const FragmentPointer& fragment, const DataPiece& piece);
  void journal_bytes(Fragment& fragment, uint64_t offset, std::string_view bytes);
  uint64_t record_intent(Fragment& fragment, Range blocks);
  Task<void> run_direct_writer(FragmentPointer fragment);

  // fragment_store_checkpoint.cpp
  void request_checkpoint();
  Task<void> watch_journal();
  Task<void> run_checkpoints();
  Task<void> refuse_writes_until_retry(Error error);
  Task<Result<void>> write_checkpoint();
  Task<Result<bool>> store_snapshots(std::span<const FragmentPointer> fragments,
                                     std::span<const FragmentSnapshot> snapshots,
                                     FragmentIndex::Batch& batch);
  void record_disk_usage(const DiskUsage& usage, uint64_t written_bytes);
  Task<void> measure_free_space();

  // fragment_store_verification.cpp
  void drop_absent_blocks(const FragmentPointer& fragment, const RangeSet& blocks);
  Task<Result<void>> verify_files(std::vector<FragmentKey> keys);
  // Verifies the lengths of all files of a small store, and of a bounded number otherwise.
  Task<Result<void>> verify_file_sample();
  // Advances `cursor`, to 0 after the last file.
  Task<Result<void>> verify_next_files(SegmentId& cursor, size_t file_count);
  Task<Result<void>> verify_unlisted_files();
  Task<void> verify_files_periodically();

  // fragment_store_index_repair.cpp
  Task<Result<void>> replace_index();

  // fragment_store_recovery.cpp
  struct ReplayState {
    std::set<FragmentKey> synced_files;
    std::map<FragmentKey, RangeSet> unreadable_blocks;
  };
  Result<void> recover(NodeId node_id);
  Result<FragmentPointer> load_fragment_at_start(FragmentKey key);
  Result<void> replay_record(const JournalRecord& record, ReplayState& state);
  Result<void> replay_direct_write(const FragmentPointer& fragment, Range blocks,
                                   ReplayState& state);

  Runtime& runtime_;
  Disk& disk_;
  size_t disk_index_;
  StorageOptions options_;
  FragmentDirectory& directory_;
  DamageHandler damage_handler_;
  FragmentIndex index_;
  std::unique_ptr<Journal> journal_;
  proto::StorageDiskState disk_state_;
  DiskSpace space_{options_};
  FragmentCache cache_;
  std::optional<Error> failure_;
  std::optional<TimePoint> failure_time_;
  // For each fragment for which monitor_read_errors() runs: the blocks that await a second read.
  std::map<FragmentKey, RangeSet> suspect_blocks_;
  WaitQueue reread_requested_;
  // A read of a bad sector can take seconds, so few run at a time. Those of known errors have their
  // own limit, so that they do not delay the report of new ones.
  Semaphore suspect_reread_slots_{4};
  Semaphore unreadable_reread_slots_{1};
  uint64_t lost_file_count_ = 0;
  std::set<FragmentKey> inaccessible_files_;
  SegmentId verification_cursor_ = 0;
  Event startup_verification_;

  // The fragments that differ from their rows in the index.
  std::vector<FragmentPointer> dirty_fragments_;
  // Bytes of the direct writes that are queued or running.
  uint64_t direct_write_bytes_ = 0;
  // DiskSpace::get_added_bytes() at the start of the last checkpoint, and of the last successful
  // one.
  uint64_t checkpoint_start_bytes_ = 0;
  uint64_t checkpointed_bytes_ = 0;
  // The last journal record that a checkpoint has released or may release.
  uint64_t checkpoint_sequence_ = 0;
  bool is_checkpoint_requested_ = false;
  // Why the last checkpoint failed. Writes are refused with it until a retry succeeds.
  std::optional<Error> checkpoint_error_;
  WaitQueue checkpoint_wakeup_;
  WaitQueue checkpoint_finished_;
  // Excludes the removal of files while a checkpoint writes to files.
  Semaphore file_mutex_{1};

  prometheus::Counter& journaled_bytes_counter_;
  prometheus::Counter& direct_bytes_counter_;
  prometheus::Counter& damaged_blocks_counter_;
  prometheus::Counter& read_error_counter_;
  prometheus::Histogram& checkpoint_histogram_;
  TaskScope tasks_;
};

}  // namespace quorumfs
