#pragma once

#include <memory>
#include <set>
#include <vector>

#include "io/disk/stall_detector.h"
#include "storage/background_pacer.h"
#include "storage/fragment_store.h"
#include "storage/rate_limiter.h"
#include "storage/scrubber.h"

namespace quorumfs {

// One disk as requests see it: a FragmentStore with deadlines and with limits of its own, so that a
// hung disk holds nothing that the other disks need.
//
// The operations are those of FragmentStore. At `deadline` they fail with kOverloaded if they have
// not started, and otherwise with kDeadlineExceeded, without being cancelled.
class StorageDisk {
 public:
  StorageDisk(Runtime& runtime, Disk& disk, std::unique_ptr<FragmentStore> store);

  void start_scrubber(const StorageOptions& options, BackgroundPacer& pacer,
                      ParityChecker parity_checker);

  Task<Result<void>> write_bytes(FragmentKey key, DataPiece piece, SpaceClass space_class,
                                 Deadline deadline);
  Task<Result<Buffer>> read_ranges(FragmentKey key, RangeSet ranges, CacheMode cache_mode,
                                   Deadline deadline);
  Task<Result<FragmentPointer>> load_fragment(FragmentKey key, Deadline deadline);
  // Verifies the lengths of the files first. Has nullopt for a fragment for which that fails.
  Task<Result<std::vector<std::optional<RangeSet>>>> get_durable_ranges(
      std::vector<FragmentKey> keys, bool is_index_only, Deadline deadline);
  Task<Result<void>> delete_fragments(std::vector<FragmentKey> keys, Deadline deadline);
  Task<Result<void>> discard_blocks(FragmentKey key, RangeSet blocks, Deadline deadline);

  // Returns the durable ranges, without the blocks whose reads keep failing.
  RangeSet get_readable_ranges(const Fragment& fragment) const {
    return store_->get_durable_ranges(fragment).get_difference(fragment.unreadable_blocks);
  }

  FragmentStore& get_store() const { return *store_; }
  // False after an error of the disk, and while it has timed out.
  bool is_working() const { return !store_->get_failure() && !stall_detector_.has_timed_out(); }
  // Returns why the disk is not working.
  Result<void> check_health() const;
  // Requires that the disk is not working.
  TimePoint get_outage_start_time() const;
  bool is_stalled() const { return stall_detector_.is_stalled(); }
  // Increases whenever fragments disappear or reappear without a request.
  uint64_t get_change_count() const;

 private:
  template <typename T>
  Task<Result<T>> run_detached(Task<Result<T>> operation, Semaphore& limit, uint64_t units,
                               Deadline deadline);
  template <typename T>
  Task<T> run_with_permit(Task<T> operation, Semaphore::Permit permit, Deadline deadline);
  bool has_overdue_backlog() const;
  void handle_timeout_change();

  Runtime& runtime_;
  std::unique_ptr<FragmentStore> store_;
  uint64_t timeout_change_count_ = 0;
  TimePoint timeout_change_time_;
  StallDetector stall_detector_;
  Semaphore read_memory_;
  Semaphore operation_slots_;
  // Of the detached operations that are running.
  std::multiset<Deadline> operation_deadlines_;
  WaitQueue operation_finished_;
  std::optional<RateLimiter> scrub_rate_limiter_;
  TaskScope tasks_;
};

}  // namespace quorumfs
